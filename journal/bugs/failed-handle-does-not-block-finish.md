# Three failures of a further handle let its worker finish

**Found by** a model that tested the core under faults, and did not write it.

**How it showed.** A thread died of an error of its handle, the worker's own `finish` succeeded, and no worker could complete
the thread's work. The handle was still referenced, or its `open` had failed, or it was fenced in a promoted standby.

**Cause.** Only the drop of a handle recorded a crash, and `Fenced` was taken for the replacement of the whole worker.

**Fix.** The driver records each failure of a session when it happens, in the open too. `Fenced` counts if the handle was opened
by a standby. Each record names the newest session of its process, so the late end of an older one changes nothing; before, the
drop of a failed handle after its reopening blocked the `finish`. A permanent refusal of an open does not count, because the
next worker would get it too.

**Tests.** `worker_whose_failed_handle_stays_open_is_restarted`, and the unit tests of `closed_handles.rs`.

**Cost.** A program that gives up an `open` after its deadline, and goes on without that handle, is now restarted.
