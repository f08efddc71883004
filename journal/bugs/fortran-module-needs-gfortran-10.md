# The Fortran module did not build with gfortran 8.5

**Found by** a model that installed the release with the compiler of Red Hat Enterprise Linux 8.

**Cause.** The procedures for [pointers to components](fortran-component-pointer.md) take their first argument as
`class(*) :: process(..)`, and used `select rank`, which gfortran 8 lacks. No test used an old compiler.

**Options.**

- *Omit those procedures with an old compiler.* Such a pointer would again put the elements of its neighbours.
- *`loc` of the argument.* gfortran refuses an argument of assumed rank.
- *`rank`, `same_type_as`, and `c_loc` through a `type(*)` argument.* A test program gave the right address with 8.5, 12.2 and 16.2.
  Chosen, for all versions.

**The build was not the whole bug.** Three of 47 tests then failed with 8.5: a put of `values(1, 2, :, 3)` had wrong elements. For a
`contiguous` argument, gfortran 8 packs the section but passes the strides of the original; 9.5, 10.4, 11.4 and 12.2 pass a stride of 1.
It passes an `associate` name unpacked, so the library cannot tell which it has. With gfortran 8 a put therefore has no `contiguous`
argument. It refuses a section of a pointer to a component, as a collective does, and has a procedure of its own for allocatables,
whose `span` may be undefined.

**gfortran 9.5** crashes when a function result is passed as an optional `class(*)` argument, as in `tuplelog_fields("a", tuplelog_rank(process))`. A program without
tuplelog does too, and not with 8.5, 10.4 or 11.4. The other 23 Fortran tests pass there.

**Test.** `bindings/fortran/tests/gfortran-8.sh` runs the Fortran tests with 8.5 from conda-forge, in under a minute on four cores.
