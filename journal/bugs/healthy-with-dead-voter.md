# `status` is healthy while a replaced store still votes

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A script replaced the disks of three servers in turn, and polled for `healthy` every 50 ms in between. In 11 of 12 runs, shards stayed down.

**Cause.** The successor of a dead store votes before that store is removed. `healthy` counted three current voters, and looked for stopped servers only among
the members of a placement, not among the retiring ones. The next loss left two of four voters.

**Fix.** A store that is down is a problem while any placement lists it as retiring. [Joint changes](rack-loss-during-move.md) do not replace this: until one ends, the old voters need a majority too.

**A wrong guess.** `healthy` might also be stale just after a kill. In six kills of six, the first `status` already reported the missing replicas.

**Cost.** `healthy` comes a fraction of a second later.

**Test.** `replaced_store_is_a_problem_while_it_is_down_and_may_still_vote`. The reproduction script lost shards in 3 of 3 runs before the fix, and in 0 of 4 after it.
