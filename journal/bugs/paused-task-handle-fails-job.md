# A paused worker whose handles share a restart file fails the job

**Open.** Found by a model that tested the Python client, and did not write it.

**How it shows.** A worker opens a further handle for each task, and all of them use one restart file. Its machine pauses in the second task. Each
successor gets a `ValueError` from `restore_file` instead of [waiting for the lock](paused-worker-keeps-restart-path.md), and the job fails.

**Cause.** `Claimant::has_predecessor_lock` knows only earlier incarnations of the same process. The successor first replays an earlier task, while
the paused worker has the lock through the handle of a later one.

**No fix was tried.** The job finishes if the machine pauses in the first task, where both handles are one process.

**Test.** `tools/known_issues/paused_task_handle_fails_job.py`, which is expected to fail.
