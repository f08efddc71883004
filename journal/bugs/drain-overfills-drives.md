# A drain filled the chunk drives of the other servers

**Found by** a model that tested the servers under faults, and did not write them.

**How it showed.** Four servers had a `--chunk-dir` that was 60% full, and a large data directory. A drain of one moved every replica, and all puts then waited.

**Cause.** A heartbeat had only the sum of the capacities of all drives, and the planner divided by that.

**Fix.** A server with several drives reports the capacity of each, and which holds each shard. Every limit on a move applies to that drive, and a full server first gives up the replicas of its fullest one.
Balance still compares the sums: a limit of evenness for each drive would need a mean for each kind of shard. Directories on one file system count as one drive, unless each has a quota.

A repair may fill its target as far as another member is filled. A member that had not reported its capacity, as during a restart, counted as overfull and lifted that limit. A fill above 1 is now ignored.

**Rejected by reasoning.** A smaller sum, scaled by the fullest drive: an empty server has no such ratio. A separate report: a new control leader could plan before it arrives.

**Cost.** A request of wire version 14, so the limit applies after `upgrade finish`.

**Tests.** `no_move_takes_a_drive_past_its_limit`, `member_without_a_reported_capacity_does_not_raise_the_limit_of_a_repair` and `test_drain_leaves_space_on_the_chunk_drives`.
