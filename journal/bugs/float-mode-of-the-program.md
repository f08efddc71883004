# The client ran in the floating-point mode of the program

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** With `gfortran -ffpe-trap=invalid,zero,overflow`, every `tuplelog_open` died of SIGFPE, in a division
by 0.0 whose infinite result was intended.

**Cause.** Rust code assumes the default mode, but a call runs on the thread of the program, and new threads inherit its
mode. So a reduction in a program that was linked with `-Ofast` also flushed subnormals to zero.

**Fix.** Every C function with a status, and every blocking call of Rust and Python, saves the floating-point environment,
sets the default one, and restores it. Threads of the client start in the default one. Python's signal handlers run in
that of the program. Guarding the one division would have left every other, and the reductions.

**Cost.** The three calls into libm took 0.25 µs together (a loop in C, on a loaded machine). A call from C or Fortran
pays that twice. A log in which an earlier release reduced subnormals to zero, or with another rounding, diverges in a
replay, so such a job must be suspended with a checkpoint before the upgrade.

**Tests.** `float_traps_do_not_fire_and_stay_enabled`, `float_traps_do_not_fire_in_python` and
`reduction_keeps_subnormals_under_fast_math`, in `bindings/c/tests/installed/host_program.rs`. The first version of the last
had one member without `-Ofast`, and passed without the fix.
