# A checkpoint in the list of a `print` hung

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** `print *, "total", run_model()` hung without a message, if `run_model` made a checkpoint.

**Cause.** A checkpoint flushes `output_unit`, whose lock the `print` of the same thread holds. An error without `stat`
hung in the same way inside a `write` to `error_unit`.

**Fix.** libgfortran gives the thread a locale of its own for the length of a formatted I/O statement, so `uselocale`
shows whether one is in progress. Then the flush is skipped, and an error goes directly to descriptor 2.

**Options that were rejected.** `inquire` takes the same lock. Skipping the flush when an agent has made the output
unbuffered leaves the hang for other launchers, and loses output if unit 6 was opened on a file. A flush on another
thread, with a timeout, can still be waiting when `exit` frees the unit.

**Cost.** Outside an agent, a kill can lose buffered output from before a checkpoint that was made in an I/O statement,
or in a thread that has called `uselocale` itself.

**Tests.** `checkpoint_in_a_print_statement_returns` and `error_in_a_write_statement_stops_the_program`, in
`bindings/c/tests/installed/fortran_arguments.rs`.
