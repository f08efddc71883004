# Several servers of one machine counted as several racks

**Found by** a model that tested the caveats of the manual, and did not write them.

**How it showed.** Three machines ran one named server for each drive, without `--rack`. The loss of one machine stopped 8 to 10 of 41 shards for good. `status` had had no warning.

**Cause.** The default rack was the name of the server. Agents had the same default, which could put a worker and the holders of its checkpoint on one machine.

**Fix.** The default of both is the host name.

**Cost.** Named nodes without `--rack` change their rack at the upgrade, and replicas move accordingly.

**Test.** `test_default_rack_of_a_named_node_is_its_machine`.
