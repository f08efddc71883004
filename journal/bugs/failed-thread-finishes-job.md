# A job succeeds although a thread has left its handle unfinished

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** Two threads computed through further handles, and the main thread only joined them. After a suspension and a
resume, the job was `finished` with a part of its 200 steps, and `job attach` exited with 0. At first `suspend` had ended only its
thread. With that fixed, a thread died with `Divergence`, with the same result.

**Cause.** An exception ends only its thread. The main thread then finished the worker's own process, and an exit with 0 after that
counted as a success whatever the further handles had done.

**Fix.** Two checks, because only the client knows in time, and only the control shard knows every handle.

- The client remembers each further handle that an exception, a panic or a fatal error has closed, until it is opened again
  (`closed_handles.rs`). The `finish` of the worker's own process then fails before it is sent. The log is intact, so the next worker
  completes the work, or the job fails and can be resumed.
- At the exit of a finished worker, the control shard looks for an unfinished handle, and records `ExitCause::UnfinishedHandle`. That
  covers a thread without `with`, a child process, a thread that dies after the `finish`, and one that dies before it has opened its
  handle again. `run` exits with 1. Shell commands do not count.

**Failed attempt.** The first version exempted earlier names once a worker had created a new one, for programs that open a random name, and did
not see a handle that a hold had given up on. A model that tested it, and did not write it, got exit status 0 through both gaps after one kill,
with 34 steps missing. A random name cannot be told from the name of a dead thread, so both now count.

The same model had a child process finish a crashed handle. The table of the parent still refused its `finish`, and the job failed with all work done. The
client now first opens such a name read-only, and forgets it if it has finished
(`test_worker_finishes_after_a_child_has_finished_its_crashed_handle`).

**Rejected, by reasoning.** Refusing `finish` on the control shard while any handle is unfinished would put a correct program into a crash
loop if it finishes its handles in another order. Exempting a handle that was closed explicitly misses `finally: handle.close()`, and the
manual calls a close a crash. Exempting one whose thread lives at the `finish` misses a thread that dies just after it.

**Cost.** Control format 5. A program that never finishes a handle, as in a daemon thread, now makes `run` exit with 1, with its results
intact. The second check only reports: nothing restarts a finished process. So does a program that opens a random name, after a crash.

**Tests.** `worker_whose_thread_panics_is_restarted`, `job_with_an_unfinished_handle_exits_with_1`,
`test_exception_in_a_thread_restarts_its_worker`, `exit_code_0_after_finish_is_a_failure_if_a_handle_is_unfinished` and
`handle_of_an_earlier_worker_is_a_late_failure_even_after_a_new_name`, and `handle_that_a_hold_has_abandoned_is_a_late_failure`.
