# A job that could not progress was requeued for ever

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** A worker always crashed at the same call, and each allocation was too short for the failures that end
a job. After 6 requeues and 18 failures it was queued again.

**Cause.** Each resume resets the failures, and the script requeued whatever had happened.

**Fix.** At each time limit the script samples the unfinished processes, their checkpoints, and the numbers of
determinants and tuples. After three further allocations with the same sample, it exits with 1. The same case now ends
after 3 requeues and 12 failures.

**Rejected.** Keeping the failures across a resume: it does nothing for a deadlock, too few nodes or agents that cannot
start. Comparing only sequence numbers: a program that computes and checkpoints without any call would be stopped. So
`process list` now has `checkpoint_digest`.

**Cost.** A job that waits for outside input through three whole allocations needs a higher
`TUPLELOG_MAX_IDLE_ALLOCATION_COUNT`. Requeues by SIGUSR1 or preemption are not counted.

**Not fixed.** `is_suspend_requested` is a call, so a program that only polls it is requeued without end. Ignoring polls
was rejected, by reasoning: a program that keeps its state in its own files, polls, and suspends with a constant
checkpoint leaves the same records, and would be stopped although it makes progress.
`polling_job_is_not_requeued_forever` is expected to fail.

**Tests.** `job_without_progress_is_not_requeued_forever`, and `checkpoint_without_calls_counts_as_progress` against a
false stop, in `deploy/tests/slurm_scenarios.py`.
