# A Fortran put of a strided `associate` name sent other elements

Found by a model that tested the Fortran client, and did not write it.

**How it showed.** After `associate (east => field(3, 1:3))`, a put of `east` had `31 41 2` instead of `31 32 33`, without an error.
A function that returns a pointer to a component was wrong too.

**Cause.** Puts had a `contiguous` argument, [for pointers to components](fortran-component-pointer.md). gfortran 12 takes every `associate`
name for contiguous, and passes its strided descriptor without a copy. The callee then assumed a stride of 1. The bytes of `tuplelog_add`,
`tuplelog_checkpoint` and `tuplelog_suspend` had the same declaration.

**Fix.** The interface keeps `contiguous`, and the procedure behind it is external and has a plain assumed-shape argument, so it reads
the strides. A function result that is a pointer now reaches the procedure for pointers.

**Rejected.** Without `contiguous` in the interface, a section of a pointer to a component has the wrong stride.

**Cost.** Such a put now has other contents, so a log that holds a wrong one replays only with `--accept-divergence`.

**Test.** `strided_name_has_its_own_elements` in `bindings/c/tests/installed/fortran_arguments.rs`. Its program also passed with `-Ofast`,
and with gfortran 16.2.
