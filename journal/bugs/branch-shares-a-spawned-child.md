# A branch shared a spawned child with its original

**Found by** a model that tested the operator's tools, as a lead. Another reproduced it on a local cluster.

**How it showed.** A worker spawned an accumulator through a further handle in another space, and finished that handle. `job branch` exited
with 0. The branch and the original each added 10, and got the sums 10 and 20. With the child in the space of the job, both got 10.

**Cause.** Such a child is in an implicit job of the other space. The [check for further handles](branch-shares-a-handle.md) saw only
the handle that spawned it, and only until that finished.

**Fix.** Each process already stores the submitted job from which it descends, as the scope of its groups. The process list now reports it.
The command refuses, before it reserves the new space, if an unfinished process of an implicit job in another space has the origin of the source.

**Wrong guess.** That nothing stored links the child to the job, so that the fix would need a field in the stored format.

**Rejected.** Refusing while any newer implicit job runs. Unrelated drivers would prevent each other's branches.

**Cost.** One field in wire version 6. A job and its branches have one origin, so the child of one prevents a branch of each. So does a branch
of the child's job. `job cancel` of that job lifts the refusal.

**Still open.** The job of a driver that was started by hand is implicit itself, and its processes have no origin. It is not checked.
[branch_shares_spawned_child](../../tools/known_issues/branch_shares_spawned_child.py) shows the same sums. A fix needs a stored link from an
implicit job to the job that created it, and was not tried.

**A second lead was no wrong result.** The space had another, finished job whose worker failed after `finish`: with code 3, by SIGKILL, or with an
unfinished handle. The branch and its original had the same tuples and exit code, and `job attach` of the failed job still exited with 1. The copy has that
job's processes only as finished names, so `process list` shows no failure for them there.

**Test.** `branch_is_refused_while_a_spawned_child_is_in_another_space` fails without the fix.

**A false refusal is open**, found by a model that tested this fix, and did not write it. After a branch of the child's job, its suspended copy counts as a child, so the
parent cannot be branched although its own child has finished (`branched_child_blocks_branch`). `job cancel` of the copy lifts the refusal.
