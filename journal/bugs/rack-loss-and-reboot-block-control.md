# A reboot after the loss of a rack blocked the control shard

**Found by** a model that tested the servers under faults, and did not write them.

**How it showed.** With three racks, the lost one had two of the five control voters. A third voter rebooted before the repair, and waited for the dead ones. So no repair could start.

**Cause.** Only three voters [exclude](../exclusions.md) a peer. Five survive two faults without that, but here one fault costs two voters. The window was the repair delay, which includes the copy time of a whole server.

**Fix.** If two control voters in one rack have been silent for 5 s, one of them is replaced. It is small, so a needless move costs little.

**Rejected by reasoning.** Excluding both dead voters, with a proof from the two admitted ones. A replica syncs the announcement of a moved directory although it excludes others. If its disk is then restored and the source
of that directory starts, the proof would trust both, although five voters tolerate two old disks. It also needs a new stored record. Shrinking to three voters would give one rack their majority.

**Wrong guess.** That any two silent voters should count. Two tests showed that they must not while most servers are silent or still starting.

**What remains.** The first 7 s or so, two dead voters in different racks, a cluster without a further server, and the data shards of `--replicas 5`. `status` then prints the command that continues.
`test_five_voters_without_a_spare_serve_after_a_rack_loss_and_a_reboot` is expected to fail.

**Tests.** `control_shard_replaces_one_of_two_silent_voters_in_one_rack_before_the_repair_delay` and `test_control_shard_serves_after_a_rack_loss_and_a_reboot`.
