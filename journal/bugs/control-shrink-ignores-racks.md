# The control shard shrinks into two racks

**Found by** a model that tested [joint changes](rack-loss-during-move.md), and did not write them.

**How it showed.** Six servers were in three racks, and one in each of two racks was drained. For the whole drain, the third rack had two of three control voters. Its loss ended the cluster.

**Cause.** With four usable servers, the control shard shrinks from five members to three. Three members stayed, so the planner replaced none, whatever their racks. The
balancer would have corrected that, but waits for the end of all drains.

**Fix.** The control shard gets a further member whenever its staying ones are in fewer than three racks, and a server in another rack has room. That one does not count as surplus.

**A first attempt** did so only for the rack of a draining member. A second model stopped the only server of a rack for 10 s during the shrink, which dropped it for the whole drain.

**Cost.** The shrink waits for one more copy of the control shard. Dead members are still dropped at once, because three of five voters survive no further loss.

**What remains.** A full server gets no new replica, so the shard can leave a rack whose servers are all full: `shrinking_control_shard_keeps_a_rack_whose_servers_are_full` is expected to fail.

**Test.** `control_shard_stays_in_three_racks_when_drains_shrink_it` and `control_shard_regains_its_third_rack_before_a_drain_ends`.

**Closed** by [the rack invariant](../rack-majority.md).
