# A Fortran take freed an array that had the right shape

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** `halo` was `allocatable, target` with lower bounds of 1, and `west => halo(:, 1)`. After
`tuplelog_take(process, key, halo)`, `sum(west)` was 1.6e+268, and the exit status 0.

**Cause.** To save a copy, the take filled a new array and used `move_alloc`, unless the old one had other lower bounds
than 1. The manual promised the behaviour of an assignment, which does not move an array of the right shape.

**Fix.** The take, `tuplelog_read` and `tuplelog_get` fill the array in place, and allocate only for another shape. The
saved copy had never been needed: the C library can write into the old array directly.

**Cost.** None. One allocation is gone.

**Test.** `take_keeps_pointers_to_its_array_valid` in `bindings/c/tests/installed/fortran_arguments.rs`.
