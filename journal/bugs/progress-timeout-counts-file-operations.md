# The progress timeout killed a worker that waited inside `publish` or `take_file`

**Found by** a model that tested the clients, and did not write it.

**How it showed.** With each `fsync` delayed by 6 s and a timeout of 4 s, every incarnation was killed inside the call, and the job failed.

**Cause.** The file operations run between two calls of the session, which is then idle.

**Fix.** `wait_for_file_system` restarts the timeout at each retry interval of such a wait. Every call with a file or a directory uses it.

**Cost.** A worker whose file system hangs inside a call is no longer moved by the progress timeout, as in a waited checkpoint.

**Test.** `test_slow_file_system_does_not_count_toward_the_progress_timeout`.
