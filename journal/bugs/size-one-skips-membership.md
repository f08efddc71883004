# A member that gave size 1 got its own value as the sum

**Found by** a model that tested groups and collectives, and did not write them.

**How it showed.** Rank 0 gave size 1 for a group that had formed with size 3. Its `allreduce` returned its own value.

**Cause.** A group of one sends no message, so it skipped the join, and with that the check of its membership.

**Fix.** It joins too. The leader forms it at once, because many processes may each be alone in a group of one name.

**Not chosen.** A check of the known memberships, without a formation. A process that uses a name alone and later with others would pass
that check at first, and fail it in every replay.

**Cost.** One commit of the control shard in the first collective of such a group.

**Test.** `test_member_of_a_formed_group_cannot_give_size_1`.
