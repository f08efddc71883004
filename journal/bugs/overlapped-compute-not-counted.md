# Computation during a blocked call makes no checkpoint due

**Found by** a model that tested the recovery deadline, and did not write the code.

**How it showed.** A worker computed each step in a thread while it waited in `take`. No checkpoint was due in 80 s, and after one
kill it resumed in 74 s. `status` said that it met the deadline (3 of 3 runs).

The first script now passes, presumably because a period is no longer skipped if the log is larger than the checkpoint, and its
checkpoint was three numbers. The test therefore saves 1 MB, and then resumes after 72 s.

**Suspected cause.** The schedule counts no time inside a call as replay time, and has no limit in wall time.

**Open.** No fix was tried. A checkpoint could be due once calls were made and the replay limit has passed in wall time. CPU time
would miss GPUs and child programs.

**Test.** [`overlapped_compute_not_counted.py`](../../tools/known_issues/overlapped_compute_not_counted.py), expected to fail.
