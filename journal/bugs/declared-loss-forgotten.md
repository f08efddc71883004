# A rebooted server waited for a server that was already declared lost

**Found by** a model that tested the core under power losses, and did not write it.

**How it showed.** One of three servers died and was declared lost. When another rebooted, every shard stayed down until the
declaration was repeated with `--accept-data-loss`. With four servers it took a power loss before the end of the repair.

**Cause.** A replica without a marker waits for every peer that the cluster map does not list as lost. The map comes from the control
shard, which waited for the lost server itself: without a spare server, that one stayed its voter.

**Fix.** The control shard drops a stopped server that is declared lost, as it drops a failed replica, and the command returns only after that.
Its log then names no lost voter, so it is verified without a map, and its map frees the other shards. Two voters of two tolerate as
much as two live ones of three.

**Rejected.** Storing the lost stores, or taking them from a peer. `node activate` ends a loss, so either can be outdated. The readmitted
server and a disk that is then restored could have committed writes which the remaining peer lacks, and one restored disk would lose them.

**Cost.** The command takes until the server counts as down, and one change of the membership. A server that is activated again
copies the control shard, and cannot be part of its majority before that.

**Tests.** `stopped_server_that_is_declared_lost_leaves_the_control_shard_without_a_spare_server` and
`rebooted_servers_do_not_wait_for_a_server_that_was_declared_lost_before`.
