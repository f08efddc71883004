# Tuples in a Fortran array constructor leak

Found by a model that tested the Fortran client, and did not write it.

**How it shows.** A batch written as `[tuplelog_fields(...), tuplelog_fields(...)]` leaks every tuple: 1.3 KB for a call with two templates, and
130 MB in 1,000 exchanges of two edges of 64 KiB. Results are right. An array whose elements are assigned does not leak.

**Cause.** gfortran 12 does not free the allocatable components of function results in an array constructor.

**Open.** No fix was built. The library cannot free its argument, because the temporary looks like a variable that the program will use again.
A tuple without allocatable components would need a fixed maximum size, or a call that frees it, and either breaks existing programs.
The manual names the form that works.

**Test.** `batch_in_an_array_constructor_is_freed` in `bindings/c/tests/installed/fortran_arguments.rs` is expected to fail.
