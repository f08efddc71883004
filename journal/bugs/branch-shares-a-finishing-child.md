# A branch shared a child that still ran after its `finish`

**Found by** a model that followed up a lead, and reproduced it on a local cluster.

**How it showed.** A worker spawned a child in another space. The child finished its own process, and went on taking tuples through a further handle. `job branch` exited
with 0, so the branch and its original shared that child.

**Cause.** [The check for children](branch-shares-a-spawned-child.md) listed only unfinished processes.

**Fix.** It also lists the finished processes that still have a worker.

**Cost.** Such a job cannot be branched until the child exits. One more request for each job that has such a worker.

**That fix was incomplete.** A finished child whose agent was lost counted as ended, although its machine may only be cut off. The command now also refuses while the exit of
a finished child is unknown, as it does for a worker of the job itself. That costs one request for each child job. If the machine has really crashed, the branch needs the deletion of the child's space.
Refusing only for an unfinished handle would spare that, but misses a child between two handles.

**Tests.** `branch_is_refused_while_a_finished_child_runs_in_another_space` and `branch_is_refused_while_the_exit_of_a_finished_child_is_unknown`.
