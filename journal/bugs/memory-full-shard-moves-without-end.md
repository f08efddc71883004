# A shard that filled the memory moved without end

**Found by** a model that tested the servers, and did not write them.

**How it showed.** A backlog under one key filled the memory of its servers. The shard filled each server that it moved to, and moved on: the servers installed 34 snapshots in 135 s.

**Cause.** The planner checked only the disk of a target.

**Fix.** A heartbeat has the memory of each replica, and the least that a tuple engine has left below `High`. An optional move of a tuple shard needs that room.
Repairs and drains do not.

**Cost.** Two numbers on the wire. The fullest engine of the target counts, even if another would get the shard. A full server still gives up its small shards, once.

**Test.** `shard_moves_off_a_full_server_only_to_one_with_memory_for_it`.
