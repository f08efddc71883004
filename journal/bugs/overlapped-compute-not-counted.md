# Computation during a blocked call makes no checkpoint due

**Found by** a model that tested the recovery deadline, and did not write the code.

**How it showed.** A worker computed each step in a thread while it waited in `take`. No checkpoint was due in 80 s, and after one
kill it resumed in 74 s. `status` said that it met the deadline (3 of 3 runs).

The first script now passes, presumably because a period is no longer skipped if the log is larger than the checkpoint, and its
checkpoint was three numbers. The test therefore saves 1 MB, and then resumes after 72 s.

**Cause.** The schedule counted no time inside a call as replay time, and had no limit in elapsed time.

**Fix.** A checkpoint is also due when the estimated replay plus the time in calls since the last checkpoint reaches the limit. The
worker of the script now resumes after 7 s. Two tests asserted that waiting makes nothing due, and were replaced.

**Rejected.** CPU time misses GPUs and child programs. Counting waits in the estimate of `status` would list every process that is
blocked in `take` for half a minute, which a session cannot tell from one that computes in a thread.

**The warning.** `status` still missed such a program if it ignored `is_checkpoint_due`, or if a single step exceeded the limit. Now a worker reads its processor clock at each renewal during
a call, and an interval in which it used half a core counts as computation. A lower share would add up to a false warning in a worker that is blocked for hours beside a polling thread. A thread that spins still causes one, and
GPUs and child programs are still missed. The test is `long_step_in_a_thread_during_a_take_is_reported_as_a_slow_recovery`.

**Cost.** A process that mostly waits saves about one checkpoint for each replay limit in which it completes a call.

**Test.** `waits_make_a_checkpoint_due_because_another_thread_may_compute`.

**Check of the replaced tests.** A second model found them less strict: they passed if computation during a call counted as waiting.
`compute_time_during_a_call_counts_toward_the_recovery_estimate_but_waiting_does_not` fails then, and also if waiting enters the estimate.
