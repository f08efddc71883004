# A stalled worker stays while the servers are partitioned

**Open. Found by** a model that tested the servers, and did not write them.

**How it shows.** Four of seven servers are cut off from the three around the control leader, and one worker machine from those four. Every shard has a majority. That worker had
not moved after 90 s, while another one completed 79 steps. Without the partition of the servers it moves. 0.4.0 fails too.

**Cause,** from reading. `build_topology` leaves out the servers that the control leader does not hear, so no link to them is blamed. `list_stalled_processes` also lists nothing while
the relay of renewals is interrupted.

**Not attempted.** Both rules protect survivors: if those servers are really down, calls stall on every machine, and no worker should move. A fix must infer from the reports of other worker
machines that an unheard server is up, and then change the topology, the cover and the guard of the relay together. That needs a seed campaign, for which there was no time.

**Test.** `tools/known_issues/server_partition_keeps_stalled_worker.py`, which is expected to fail.
