# `status` warns of a rack during a joint change

**Found by** a model that tested the planner, and did not write it.

**How it showed.** During a drain, some samples of `status` said that shards would have no majority without one rack, which they would survive.

**Cause.** `loses_majority` [takes the old and the new voters for one set](placement-mistaken-for-voters.md).

**Fix.** A leader reports both voter sets, and `ShardSummary::is_quorum` needs a majority of each. The union was also wrong in the other
direction: three of five voters can lack the majority of one set.

**Test.** `joint_change_needs_a_majority_of_each_voter_set`.
