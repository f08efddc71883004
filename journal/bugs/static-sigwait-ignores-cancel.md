# A static program could not cancel a thread in `sigwait`

**Found by** a model that tested the fix of stop signals, and did not write it. No release had it.

**How it showed.** A program that was linked with `-static` cancelled and joined its signal thread, and hung.

**Cause.** Without `dlsym`, the client's `sigtimedwait` makes the system call itself, and `syscall` is no cancellation point.

**Fix.** Cancellation is asynchronous during that call. glibc's own `__sigtimedwait` is a private symbol of the shared library, so it cannot be linked in both cases.

**Test.** `test_thread_is_cancelled_in_sigwait`.
