# `process replay` succeeds without the handle of a daemon thread

**Found by** a model that tested the Python client, and did not write it.

**How it shows.** A daemon thread puts a random number through a further handle, while the main thread waits for it. `process replay` exits with 0,
although it has not replayed the log of that handle. The next recovery fails the job with a `Divergence`.

**Cause.** `replay_result.rs` reports only the end of the own log, which ends the program before the thread has made its call.

**Fix.** Before it starts the program, the command lists the further handles that a hold would await, finished ones included, each with its last call. It exits
with 0 only if each has reported that call. At the end of its log, the own handle waits for them, until none has made a call for 30 s.

**Rejected.** Awaiting only the handles that the program has opened: the thread may not have opened its handle yet. Requiring the end of the log that a handle
gathers itself: that of a live worker is longer than the own log, which was gathered earlier, so a program with one thread could not reach it.

**Two regressions,** found by a model that tested the fix. During the wait, another thread opened a name that did not exist yet, and that refusal failed a correct
program; a refusal after the end of the own log no longer counts. And the calls of a child process did not extend the wait; progress is now in the result file.

**Cost.** The command exits with 1 after 30 s if the program has abandoned an unfinished handle, if it skips a finished one that [a hold would await](hold-awaits-enclosed-handle.md), or if a daemon thread computes for that long. The error names the
handle, and says that the own log was repeated. Wire version 6 has one more filter of the process list.

**Test.** `replay_succeeds_only_if_a_detached_thread_repeats_the_log_of_its_handle` fails without the fix.
