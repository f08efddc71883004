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

**That fix was incomplete in both directions.** The job of a driver that was started by hand is implicit itself, so its processes had no origin, and its
branch still shared the child. And a model that tested the fix found a false refusal: after a branch of the child's job, the suspended copy had the same origin.

**Second fix.** Each `spawn` through a handle in another job adds the job of the worker, and the ancestors of that, to the ancestors of the child's job. A branch
has none. The command refuses only for a job that has the source among its ancestors.

**Cost.** One field in control format 5, and two in wire version 6. A job from before the upgrade has no ancestors, so its origin still decides, with both faults.

**A second lead was no wrong result.** The space had another, finished job whose worker failed after `finish`: with code 3, by SIGKILL, or with an
unfinished handle. The branch and its original had the same tuples and exit code, and `job attach` of the failed job still exited with 1. The copy has that
job's processes only as finished names, so `process list` shows no failure for them there.

**Tests.** `branch_is_refused_while_a_spawned_child_is_in_another_space`, `branch_of_an_implicit_job_is_refused_while_its_child_is_in_another_space` and
`branch_of_a_child_does_not_prevent_a_branch_of_its_parent` fail without their fixes.
