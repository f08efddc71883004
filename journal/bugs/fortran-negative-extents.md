# An empty Fortran range had a negative extent, and destroyed a checkpoint

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** A put of `field(21:10, :)` stopped the worker with "the data of a field has length
18446744073709551296". A checkpoint with `ice(11:0, 0)` was accepted and replaced the good one, and after a kill no
variable could be restored. Python could not build the array of a tuple with `field(1:0, 8:3)`.

**Cause.** The inline `shape` of gfortran 12 is not clamped: it is -10 for `11:0`, which C read as 2^64 - 10. And the
writer of variables accepted what their reader refused. One multiplied the extents with saturation, so a later 0 made
the array empty; the other failed at the first overflow.

**Fix.** Every Fortran procedure clamps the shape. `CheckpointBuilder` refuses, in every language, a shape whose nonzero
extents overflow 63 bits. The reader takes a stored negative extent for 0, which rescues the checkpoints that exist.
`Array::new` is unchanged, because an old log can hold a put of such an array.

**Why the tests missed it.** The property test drew extents from 0, so an upper bound was at most 1 below its lower one.

**Cost.** None.

**Tests.** `empty_range_has_an_extent_of_zero` in `bindings/c/tests/installed/fortran_arguments.rs`;
`empty_array_with_overflowing_extents_is_refused` and `stored_negative_extent_is_restored_as_zero` in
`crates/tuplelog/src/variables.rs`.
