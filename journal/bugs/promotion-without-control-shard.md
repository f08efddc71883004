# A drain had four voters while the control shard was down

**Found by** the model that wrote [joint changes](rack-loss-during-move.md), as a limit of that fix.

**How it showed.** A drain had published its new member, and the control shard was then down for over 5 s. The shard promoted that member, so one rack had two
of four voters, and its loss ended the shard.

**Cause.** The wait for the placement without the old member had a timeout, which only the control shard needs.

**Fix.** Tuple and chunk shards wait without one (`has_fixed_replica_count`). The planner always drops their surplus members once the learners are current.

**Cost.** None with three replicas: four voters survive no more losses than three. With four replicas, five members are still promoted at once.

**Test.** `shard_survives_the_loss_of_a_rack_while_its_drain_waits_for_the_control_shard`.
