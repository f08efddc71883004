# The Fortran module trapped on a default `real` that it only copied

Found by a model that tested the Fortran client, and did not write it.

**How it showed.** Under `-finit-real=snan -ffpe-trap=invalid`, `tuplelog_add_variable` of a `real(4)` without a value got SIGFPE.

**Cause.** A field has 64 bits. The module converted and compared the value in the mode of the program, before the C library masked the traps.

**Fix.** The conversions run with halting disabled, and the checks of the range compare bits. The rounding mode stays that of the program,
so a replay puts the same values as before.

**Cost.** The floating-point status is saved and restored for each `real(4)` scalar; not measured.

**Test.** `conversion_of_a_real32_does_not_trap` in `bindings/c/tests/installed/fortran_arguments.rs`.
