# A Fortran scalar that did not fit stopped the program despite `stat`

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** `tuplelog_allreduce` of a default `integer` whose sum exceeded 32 bits stopped the program. With an
array of one element it returned a status.

**Cause.** The copy to a scalar called `stop_with_error` for a large integer, a large real and a long string. So did the
search for addresses in `tuplelog_checkpoint` and `tuplelog_suspend`, and `tuplelog_record` did not pass `stat` on.

**Fix.** They report through `stat`. A collective or a record whose result does not fit closes the process, because only
the log has that result. A value of a type that no field can hold still stops the program.

**Cost.** None.

**Test.** `scalar_that_does_not_fit_returns_a_status` in `bindings/c/tests/installed/fortran_arguments.rs`.
