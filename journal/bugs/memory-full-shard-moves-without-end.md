# A shard that filled the memory moved without end

**Found by** a model that tested the servers, and did not write them.

**How it showed.** A backlog under one key filled the memory of its servers. The shard filled each server that it moved to, and moved on: the servers installed 34 snapshots in 135 s.
And after the loss of one rack of three, at 70% of the memory limit, the repair filled all survivors, and every put blocked.

**Cause.** The planner checked only the disk of a target.

**Fix.** A heartbeat has the memory of each replica, and the limit of each tuple engine. No move or repair takes an engine past four fifths. If a member of the
shard is past that already, a repair or a drain may make its target as full as that member, or [a tenth of the limit fuller](repair-raises-its-memory-limit.md).

**A first attempt** reported only the room of a server, and checked it only for optional moves. A repair plans many copies at once, so it has to add them up.

**Cost.** Two numbers on the wire. A shard that fits nowhere keeps a copy fewer, and a drain waits, as for disks. A full server still gives up its small shards, once.

**Test.** `shard_moves_off_a_full_server_only_to_one_with_memory_for_it`, `repair_fills_no_memory_that_had_room` and `shard_that_has_filled_the_memory_of_its_members_is_repaired`.
