# Three checks take the members of a placement for the voters

**Found by** a model that tested [joint changes](rack-loss-during-move.md), and did not write them.

**How it showed.** While a replica was being copied:

- A shard that was moving off a full server stopped when one other server was lost. The full one stayed bypassed, so it refused every entry, also the change that would replace it.
- `status` said that a rack could be lost, although it had two of three voters.
- `node declare-lost` refused the dead target of a repair for want of a majority, although the shard served.

**Cause.** A move lists the new member and retires the old one at its start. The old one votes until the copy ends, and the new one does not.

**Fix.** The bypass also checks the shards in which the server is retiring. The summary of a shard has the voters that its leader reports, and the other two checks count those.

**Cost.** The wire has one more list. During a joint change, which lasts two commits, both checks count the old and the new voters as one set.

**Test.** `retiring_voter_is_not_bypassed_while_its_shard_needs_it`, `member_that_is_being_copied_is_no_part_of_the_majority` and `lost_target_of_a_repair_is_not_needed_for_a_majority`.
