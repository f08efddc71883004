# `process replay` succeeds without the handle of a daemon thread

**Open.** Found by a model that tested the Python client, and did not write it.

**How it shows.** A daemon thread puts a random number through a further handle, while the main thread waits for it. `process replay` exits with 0,
although it has not replayed the log of that handle. The next recovery fails the job with a `Divergence`.

**Cause.** `replay_result.rs` reports only the end of the own log, which ends the program before the thread has made its call.

**No fix was tried.** The replay reports the divergence if the thread is no daemon.

**Test.** `tools/known_issues/replay_ignores_daemon_handle.py`, which is expected to fail.
