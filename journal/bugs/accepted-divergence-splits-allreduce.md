# An accepted divergence gave the members of an allreduce two totals

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** 384 members had operands that differ between executions in their last digits. Rank 0 and one server died together, and the
operator accepted the divergence. The job finished, and the blocks of the group had different totals for one step.

**Cause.** Above 128 ranks, a leader sends its subtotal to the other leaders in one call with parts on several shards. If that was the frontier call,
the shards that had their part kept the old subtotal, and the others got one from the new operand. The total that rank 0 sends for large values
had the same gap.

**Fix.** Version 4 of the collectives. In such a group a leader sends its operand to itself, in the call that takes those of its followers. That is one
tuple, so it is logged or not, and all that the leader sends later follows from its log. A space of format 5 selects the version, so all members agree.

**Rejected.** Refusing the divergence at a partial call would lose the job, since no execution can repeat the old operand.

**Cost.** Up to 16 more tuples in a group above 128 ranks, each with one operand, and no further commit.

**What remains.** A space from before 0.4.0 keeps version 3, whose logs lack that tuple. A branch of its job has a new space.

**Tests.** `members_agree_when_only_one_shard_has_the_messages_of_an_earlier_execution` and `version_3_keeps_its_calls`, in `collectives::tests`.
`members_of_version_3_agree_when_only_one_shard_has_earlier_messages` is expected to fail.

**Closed** for version 3 by [a refusal](../old-spaces.md). Its test is now `divergence_is_not_accepted_across_a_collective_of_version_3`.
