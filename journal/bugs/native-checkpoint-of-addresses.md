# A C or Fortran checkpoint of addresses is accepted

Known since the review of [misread inputs](../misread-inputs.md), by a model.

**How it shows.** A checkpoint of a structure with a pointer holds the address instead of the data. It replaces the good
checkpoint, and the restored state is wrong.

**What is fixed.** Fortran searched raw bytes for an array descriptor, but not variables. So
`tuplelog_add_variable(process, "state", transfer(state, [0_int64]))` was accepted. Now every array with unknown bounds,
which includes such an expression, is searched too. Other arrays are not: they have no way to override a false alarm.

**What cannot be fixed.** A C program may checkpoint a structure with pointers, and set them again after the restore. It
is correct, and passes the same bytes in the same calls as a program that forgets to. So any refusal by content also
stops correct programs. That holds as well for state that a checkpoint omits, and for a scalar pointer under
`is_plain_data=.true.`, which looks like an integer. A wrong state is noticed only when it changes a call.

**Cost.** The search, which [took 0.11 s for 256 MiB](../misread-inputs.md), for expressions and for fixed arrays that start
at 0.

**Tests.** `checkpoint_of_a_structure_with_a_pointer_is_refused` in `bindings/c/tests/installed/host_program.rs` is
expected to fail. The fixed part has
`variable_that_is_a_transferred_descriptor_is_refused` in `bindings/c/tests/installed/fortran_arguments.rs`.
