# Fortran threads shared the length of a string result

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** Two OpenMP threads, each with its own process, got 60 to 155 wrong strings in 4,000,000 calls of
`tuplelog_restart_path` and `tuplelog_last_error`.

**Cause.** gfortran keeps the length of a `character(:), allocatable` result in a static variable of the call site. The
library had three such sites, and every call in a program was another.

**Fix.** Both results have an explicit length, which a pure function computes. That also fixes the call sites in
programs, which the suggested subroutine forms would have left as they were. The C function `tuplelog_restart_path` is
declared as a pure subroutine, since a pure function may have no output argument.

**Cost.** Each of the two functions asks the C library three times instead of once.

**Test.** `string_result_has_no_static_length` in `bindings/c/tests/installed/fortran_arguments.rs` looks for the static
variable with `nm`, because the race itself is too rare for a test.
