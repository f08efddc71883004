# A requeue killed a finished child in another space

**Found by** a model that tested the fixes of the Slurm script, and did not write them.

**How it showed.** The child wrote its result after `finish`. A requeue killed it, and the job completed without the
result.

**Cause.** The script waited only for the finished workers of the submitted job.

**Fix.** Before it ends an allocation, the script records and suspends the implicit jobs, and waits for their finished
workers too.

**Rejected.** Only adding the counts: a child that still runs could finish between the last query and the requeue.

**Cost.** One more query at the end of an allocation, and one more pass if a child runs.

**Missed at first.** The time limit, a preemption or a shutdown can still kill such a child, and the exit status
[did not show that](child-job-outside-exit-status.md).

**Test.** `requeue_waits_for_finished_child_in_another_space` in `deploy/tests/slurm_scenarios.py`.
