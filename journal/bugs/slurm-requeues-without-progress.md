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

**Polls.** `is_suspend_requested` is a call, so a program that only polled it was still requeued without end. The sample is now the state itself: the digests of the checkpoints
without their sequence numbers, and the ids of the live tuples. It is repeated after the suspension, which may save the only checkpoint. With more than
one page of tuples on a shard, any call counts. The counter of operations alone was the first attempt, but it includes each `record`. The second kept the number of
determinants for every job, and still requeued, presumably because the shards had not yet trimmed them. They now count only while a process has no checkpoint.

A program that keeps its state only in its own files, and suspends with a constant checkpoint, now looks idle. It ends after three allocations with a message, and loses nothing.

The first version of the polling scenario had a suspend timeout of 1 s, but a worker learns of a suspension from its lease renewal, every 2 s. In 7 of 8 runs the first
allocation saved no checkpoint, so polls counted, and 4 of the 8 failed. The scenario now waits for `suspend`, and asserts that its checkpoint is restored.

**Tests.** `polling_job_is_not_requeued_forever`, `replaced_tuple_counts_as_progress`, `job_without_progress_is_not_requeued_forever`, and `checkpoint_without_calls_counts_as_progress` against a
false stop, in `deploy/tests/slurm_scenarios.py`.
