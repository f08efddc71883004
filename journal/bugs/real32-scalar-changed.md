# A checkpoint changed a `real(4)` scalar

**Found by** a model that tested the Fortran client, and did not write it.

**How it showed.** With `-Ofast`, 1e-40 was restored as 0. After `ieee_set_underflow_mode(.false.)` its restore was refused. A signalling NaN came back quiet.

**Cause.** A scalar is stored as a 64-bit float. The hardware converted it, with the traps disabled but in the mode of the program.

**Fix.** Both conversions use integer arithmetic. Resetting the mode would still have quieted a NaN.

**Test.** `real32_keeps_its_bits_in_any_mode` in `bindings/c/tests/installed/fortran_arguments.rs`, with 20,000 generated numbers.
