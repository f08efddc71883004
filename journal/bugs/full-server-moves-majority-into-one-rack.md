# A backlog moved two of three replicas into one rack

**Found by** a model that tested the servers, and did not write them.

**How it showed.** Four servers were in three racks, and a backlog under one key filled the memory of three. Their replicas moved to the fourth, while `status` was
`healthy`. The loss of its rack then ended those shards. Disks did the same at a total fill of 56%, with racks of two, two and one servers.

**Cause.** The relief of a lastingly full server ignored the racks. So did the automatic drain of one that stays `Depleted`.

**Fix.** Neither adds a pair of members that share a rack. A server without which only two racks remain is not drained automatically, because the control shard
would shrink and leave it. A drain by an operator and the repair of a missing copy still use any rack.

**A model that tested this fix found three gaps,** with the only server of a rack full. The drain or the repair of another server gave its shards a surplus member, so the full one counted as being
replaced, and that drain lifted its limit too. And an outage of a second rack let the automatic drain start. Each leaving member now has its own limit, and one that the shard needs for its racks stays.
From reading the code, a shrinking control shard can still leave a rack that has a depleted server and otherwise only full ones.

**Cost.** If no other server of its rack has room, and there is no fourth rack, a full server keeps its replicas. New data then has one copy fewer, or producers
wait, until there is room.

**Test.** `full_server_gives_no_replica_to_a_rack_that_has_one`, `full_server_keeps_its_rack_in_each_shard_while_another_server_leaves` and `depleted_server_is_drained_only_if_three_racks_remain`.
