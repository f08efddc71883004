# One rack of three held the majority of the control shard

**Found by** a model that tested replication, and did not write it.

**How it showed.** Five servers were in the racks a, a, a, b and c, and `status` said healthy. After the loss of rack a no process could
open, and none of 50 acknowledged tuples could be read, for good.

**Cause.** The control shard grew to 5 replicas whenever 5 servers were usable, whatever their racks. So adding a server to a cluster
of a, a, b and c removed its tolerance of a rack loss.

**Fix.** With three racks or more, at most two servers of each rack count towards the 5. Otherwise the shard has 3 replicas in 3 racks.
An existing cluster shrinks its control shard by itself.

**A trap.** The shard grows by the servers that are up, and shrinks by those that may return. Counting the racks in the same way would
oscillate: while the only server of rack c is silent, there would be two racks, so the shard would grow, and then three, so it would
shrink. The racks are therefore always those of the servers that may return.

**Cost.** In such a layout the control shard tolerates one lost server instead of two, as every other shard does.

**Tests.** `planner::tests::no_shard_has_its_majority_in_one_of_three_racks`. The property test of the planner expected 5 replicas in these
layouts, and now expects 3 there.
