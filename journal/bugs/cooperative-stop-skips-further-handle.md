# A cooperative stop does not wait for a further handle

**Open.** Found by a model that tested the clients, and did not write them.

**How it shows.** A thread has a further handle, and makes one call every 4 s. The main thread sees `is_suspend_requested`, and calls
`suspend` before that thread has saved its checkpoint. `job suspend` exits with 0, and `job branch` is refused. Nothing is lost: the handle
replays its calls at the resume.

**Cause.** `suspend` ends the worker at once, and `stop_suspended_process` then stops awaiting its handles.

**No fix was tried.** A `suspend` that waits for the other threads can deadlock with a thread that waits for the main one. The program
can wait for the checkpoint of its thread first, and the script passes then.

**Test.** `tools/known_issues/cooperative_stop_skips_further_handle.py`, which is expected to fail.
