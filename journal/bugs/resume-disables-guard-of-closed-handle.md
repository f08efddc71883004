# After a resume, an error that closed a further handle finished the job

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A job was suspended and resumed. An exception then closed a further handle through `contextlib.closing`. The job finished without the work of that handle, and `run` exited with 1.

**Cause.** [A close restarts the worker only once](dropped-handle-finishes-job.md), and the client took "once" to mean the first incarnation of the handle, which any resume or crash ends. And
Python reported an exception only in `__exit__`.

**Fix.** The `finish` of the own process names the closed handles. The control shard refuses the first such `finish` for each handle, in whichever incarnation.

**Two mistakes,** found by a model that tested the fix, and did not write it. The refusal applied to one incarnation, so a worker that opened its own process again passed it. It now
applies to the assignment. And Python's `close` reported any exception that was being handled, so a deliberate close in `except StopIteration` failed the job. That part was undone.

**Cost.** One command and one field in control format 6.

**Limit.** A second error that the client cannot see, as with `contextlib.closing`, on the same handle, still looks like a deliberate close. So does one in another OS process than that of the own
handle, after the first incarnation.

**Tests.** `worker_that_drops_a_handle_after_a_crash_is_restarted` on real processes, and
`closed_handle_refuses_the_finish_of_one_current_worker_and_each_retry_of_that`.
