# The loss of one rack during a move ends a shard

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** Six servers were in three racks. One was drained, or one was added, and its rack was lost during the move. 11 to 15 shards stayed
down, and `node declare-lost` was refused, although both other racks had current replicas. The window was 0.1 to 0.5 s for each moved shard. With two
drains and one slow target, it lasted for the whole copy.

**Cause.** A move promoted the new member and later removed the old one. Between those steps the shard had four voters, and a move within a rack put two of them there.

**Options.**

- Removing first leaves two voters, and then the loss of either other rack ends the shard. Every sequence of single changes passes through an even count.
- A shorter window leaves the bug.
- Half of an even number of voters has every committed entry, so `declare-lost` could force a new membership. The job would still stop until an operator acts.

**Fix.** Joint consensus, which raft-rs has. When several voters change, and there are at least three before and after, one entry begins the joint
configuration and the next one ends it. `Membership::voters` stays the union, so only the four places that counted a majority changed. They call `is_quorum`.

That alone does not fix a drain or a repair. There the planner publishes four members, and dropped the old one only once the new one voted. So a leader now reports
its current learners, the planner drops the old member on that report, and the leader delays a promotion while the placement has surplus members.

**A first attempt** delayed only for an even number of members. A model that tested it, and did not write it, drained two servers of one rack, which gave
that rack four of the seven voters of the control shard. The second attempt measured the delay for the first learner only, so another model made the other one 5 s late.

**Remaining limits.** In the control shard that delay ends after 5 s, because it may find room for only four of five members. At first
[it ended in every shard](promotion-without-control-shard.md). The first choice, 10 s, failed a test that grows a shard to four members. The control shard has five members, and the fix helps only if both
the old and the new five survive the rack.

**Cost.** A stored membership has one more field, and the wire has one more list. When two replicas of a shard move at once, the first votes only when the second is current.

**Test.** The tests of `tuplelog-replication/tests/cluster/racks.rs` lose each rack at every 25 ms of a move, a drain, a growth and a shrink. Each fails
without its part of the fix. On real servers the reproduction script failed in 3 of 3 runs before the fix, and in 0 of 5 after it.
