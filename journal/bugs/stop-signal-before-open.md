# One SIGTERM during the initialization finished a worker that had done no work

**Found by** a model that tested the assumptions of the manual, and did not write the code.

**How it showed.** A model installed a handler that sets a flag, and got SIGTERM while it read its grid. It put 0 of 40 results, and its job finished. That happened in Python and Fortran before the open, and
in Python 0.3 s after it.

**Cause.** Handlers were wrapped only by scans, the first of which was in `open`.

**Fix.** They are [wrapped when they are installed](../stop-signals.md#the-fence). The exports call glibc by its other names, `__sigaction` and `ssignal`, which needs no `dlsym` in a handler and also links statically.
A program that is compiled as strict ISO C calls `__sysv_signal`, which is exported too.

**Cost.** Each process of a worker that has loaded the client and has a handler holds one connection to the shim.

**Tests.** `test_c_program_puts_no_result_after_a_stop_signal`, `test_fortran_program_is_restarted_after_a_signal_before_its_open`, `test_signal_to_a_rank_without_a_stream_fences_the_worker` and
`test_signal_to_the_parent_of_a_program_fences_it`.
