# A job succeeded although its child in another space was killed or unfinished

**Found by** a model that tested the fixes of the Slurm script, and did not write them. The case without Slurm was found
by the model that fixed it.

**How it showed.** The time limit, a preemption or a shutdown killed a child that wrote its results after `finish`, and
the Slurm job completed. A child that its parent did not await was suspended, and the script exited with 0. On a
temporary cluster, `run` killed such a child and exited with 0.

**Cause.** A `spawn` in another space creates an implicit job, and `run` reported only the submitted one.

**Fix.** After a success, `run` and `job attach` wait for the child jobs, and exit with the worst outcome. SIGTERM
suspends those, and `run --resume` resumes them. The script suspends and requeues during that wait too. The cluster
stores each outcome, so any later allocation reports a killed worker.

The script also waited until the time limit for a child that it could not record, and so did not suspend. It now leaves
that child to the next allocation.

**Failed attempt.** The first version changed only the script: it exited with 1 at the time limit, and did not requeue a
finished job at a shutdown. That needed a rule for each trigger, and had none for a preemption or an unawaited child.

**Missed at first.** A model that tested this fix found three more cases. The script did not requeue for the children of a parent whose last worker
exited after the suspension, nor for children without a slot after the loss of a node.
And `run` kept waiting for the children of a child that had failed after its `finish`. The fix of that [was undone](stopped-child-job-strands-others.md).

**Cost.** `run` does not return while a child that never ends runs in another space, as it already did in the same space.
A requeue resumes a child job that an operator has suspended while its parent ran. A child job from before 0.4.0 does not
know its parent, and is not awaited.

**Tests.** `child_jobs` among the tests of the commands. In `deploy/tests/slurm_scenarios.py`:
`unawaited_child_in_another_space_runs_to_its_end`, the three `*_that_kills_finished_child_is_reported`,
`exit_does_not_wait_for_child_that_cannot_be_recorded`, and `job_whose_last_child_exits_before_requeue_completes` against a
needless requeue.
