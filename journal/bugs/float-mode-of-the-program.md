# The client ran in the floating-point mode of the program

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** With `gfortran -ffpe-trap=invalid,zero,overflow`, every `tuplelog_open` died of SIGFPE, in a division
by 0.0 whose infinite result was intended.

**Cause.** Rust code assumes the default mode, but a call runs on the thread of the program, and new threads inherit its
mode. So a reduction in a program that was linked with `-Ofast` also flushed subnormals to zero.

**Fix.** Every C function with a status, and every blocking call of Rust and Python, saves the floating-point environment,
sets the default one, and restores it. Threads of the client start in the default one. Python's signal handlers run in
that of the program. Guarding the one division would have left every other, and the reductions.

**What failed.** The first fix applied to the collectives of versions 1 and 2 too. A replay computes a reduction again, so
a model that tested the fix upgraded a suspended job whose sum had been flushed to zero, and it diverged at every restart.
Those versions now combine their operands in the mode that the program had when it made the call, with traps masked.

**Cost.** The three calls into libm took 0.25 µs together (a loop in C, on a loaded machine). A call from C or Fortran
pays that twice. Members of a group of version 1 or 2 must still share one mode. A call from an exit handler runs on
another thread, and combines in the default mode in every version.

**Tests.** `float_traps_do_not_fire_and_stay_enabled`, `float_traps_do_not_fire_in_python` and
`reduction_keeps_subnormals_under_fast_math`, in `bindings/c/tests/installed/host_program.rs`. The first version of the last
had one member without `-Ofast`, and passed without the fix.
`versions_before_3_combine_in_the_float_mode_of_the_program` in `crates/tuplelog/src/collectives/tests.rs` covers the upgrade.
