# A worker waited for ever for a tuple of its own crashed thread

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A pause of the server gave a further handle a fatal error. The main thread waited in `take` for its result, and the
job hung, also with `--progress-timeout`.

**Cause.** Only the `finish` of the own process acted on the crash of a further handle.

**Fix.** Once an exception, a panic or a fatal error has ended a further handle for 20 s, a call that waits for 10 s more fails, in the OS
process that has the unfinished own handle. A plain close and an interruption do not count.

**Rejected.** Failing every call after the 20 s: a program that catches the exception, does other work and opens the handle again later would
be restarted without end.

**Cost.** Such a recovery starts 30 s late. A program that keeps a crashed handle closed and then waits for 10 s for something else is
restarted too.

**A regression,** found by a model that tested this fix: such a program was restarted in every incarnation, because the replay repeats its exception,
and the job failed. Now only `Unavailable` counts in any incarnation of the handle, and other crashes only in its first
(`test_exception_that_a_replay_repeats_and_handles_ends_no_call`).

**Limits.** So an exception in a later incarnation still hangs a worker that waits for that handle. One that polls for the tuple, or waits outside the
library, is never restarted. `test_exception_in_a_later_incarnation_ends_the_wait_for_its_handle` is expected to fail.

**Test.** `test_wait_for_a_crashed_handle_does_not_prevent_the_restart` in `bindings/python/tests/test_crashed_handles.py`.
