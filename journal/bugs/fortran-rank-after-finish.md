# Fortran returned -1 for the rank after `tuplelog_finish`

**Found by** a model that tested the Fortran client, and did not write it.

**How it showed.** Three members wrote `result.-1` after their `finish`, and the job exited with 0.

**Cause.** `tuplelog_finish` closes the handle. The queries have no `stat`, and passed on the -1 of a null handle, which is also the answer outside a group.

**Fix.** The variable keeps what is fixed at the open. A query that it cannot answer stops the program, such as `tuplelog_has_checkpoint` before the open, which started from the initial state.

**Test.** `queries_keep_their_answers_after_a_finish` and `query_before_the_open_stops_the_program` in `bindings/c/tests/installed/fortran_arguments.rs`.
