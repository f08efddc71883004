# A checkpoint in or after a signal handler saved half-updated state

**Found by** a model that tested the assumptions of the manual, and did not write the code.

**How it showed.** After one `local stop` and `local start`, a Python worker whose SIGTERM handler raised an exception had summed 7 of 8 tasks. It had saved a checkpoint after its `except`
block. A Fortran model whose handler saved a checkpoint had a sum of 502 to 504 instead of 500. Both jobs succeeded.

**Cause.** The client recorded the signal, but only `finish` asked.

**Fix.** A worker is [fenced](../stop-signals.md#the-fence) by a stop signal. Two more guards cover external processes and the other signals:

- Each checkpoint walks its stack with `_Unwind_Backtrace`, and fails the handle if that has the frame of a signal. It needs no wrapper, and so no knowledge of the handler.
- Python's handlers are called through a native object that counts their exceptions. It replaces the native counter of SIGINT, which any `signal.signal` removed. `_signal.getsignal` is replaced too, so
  `asyncio` still finds the default handler.

**A wrong guess.** The journal had argued that neither leaves a trace. The signal frame is one, and the other can be made.

**Cost.** A Python program that suppresses the exception of a SIGALRM handler must open its process again before its next checkpoint.

**Not covered** outside a worker: a handler that leaves by `longjmp`, or that calls `exit` and so a checkpoint in an `atexit` function.

**Tests.** `test_nothing_counts_after_a_stop_signal`, `test_native_handler_of_an_external_process_saves_no_checkpoint` and `test_checkpoint_after_a_suppressed_exception_of_any_handler_is_refused`.
