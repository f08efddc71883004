# A branch shared a child that still ran after its `finish`

**Found by** a model that followed up a lead, and reproduced it on a local cluster.

**How it showed.** A worker spawned a child in another space. The child finished its own process, and went on taking tuples through a further handle. `job branch` exited
with 0, so the branch and its original shared that child.

**Cause.** [The check for children](branch-shares-a-spawned-child.md) listed only unfinished processes.

**Fix.** It also lists the finished processes that still have a worker.

**Cost.** Such a job cannot be branched until the child exits. One more request for each job that has such a worker.

**Limit.** A finished child whose agent is lost counts as ended, since its exit may never be reported.

**Test.** `branch_is_refused_while_a_finished_child_runs_in_another_space`.
