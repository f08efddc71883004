# A paused worker kept its restart path, and its successors failed

**Found by** a model that tested jobs, and did not write them.

**How it showed.** A worker used `restore_file` and `checkpoint_file` with a shared path. Its machine was paused for 150 s, and the worker was
replaced. Each successor was refused the path and exited, and after 2 minutes and 29 successors the job failed. Nothing was lost. NFSv4 keeps the locks of a
dead client for its lease, so a power loss should do the same; that was not tested.

**Cause.** The lock of a path lasts until its OS process exits, and every conflict was an immediate error.

**Fix.** The length of the locked range encodes the process and the incarnation, and `F_OFD_GETLK` returns it. `restore_file` waits while an earlier
incarnation of its own process has the lock. It stops if the session fails, or at the `deadline` of `open`. A `checkpoint_file` that meets such a lock
waits too, and is then refused, since the predecessor may have written the file. That costs one failure instead of all.

**Rejected.**

- Breaking the lock. The program writes its file without the library, so a predecessor that wakes could replace the file between its successor's
  write and `checkpoint_file`. That would trade a failure for a wrong state. The test has such a predecessor.
- Waiting for every holder. A standby or a worker with the same path never ends, so a clear error would become a hang.
- The holder in the contents of the lock file. They are written after the lock is taken, and outlast it.

**Cost.** The recovery lasts as long as the pause, so it can miss the 60 s. Only `restart_path` avoids that. The lock of a client from before 0.4.0
is anonymous, and is still refused at once.

**What the first fix missed.** The lock of a standby was anonymous too, and stayed so after its promotion. A model that tested the fix, and did not write it,
paused such a worker, and the job failed. That lock now names the incarnation that the promotion would start
(`lock_of_a_standby_names_the_incarnation_of_its_promotion`). The same model found that `--progress-timeout` took the wait for a hang. Each poll now
restarts that timeout (`test_wait_for_a_predecessor_outlasts_the_progress_timeout`).

**Tests.** In `bindings/python/tests/test_checkpoints.py`: `test_restore_waits_for_a_predecessor_that_has_the_path`,
`test_checkpoint_is_refused_only_once_for_a_predecessor_that_has_the_path` and `test_wait_for_a_predecessor_ends_at_the_deadline`.
`test_restore_completes_while_a_predecessor_has_the_path` is expected to fail. The paused job now finishes, with one successor.
