# The bounds of a Fortran variable were guessed from its descriptor

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** All four used `tuplelog_add_variable` and `tuplelog_restore_allocatable`.

| Variable | Result after a kill |
|---|---|
| a local `cells(0:9)` | every restart failed: "the lower bounds are unknown" |
| a local `particles(0:2, 0)`, though any other count worked | the same |
| `history(1:4)`, restored into `history(0:3)` | the bounds stayed `0:3`, so every index was off by one |
| `2 * depths`, under AddressSanitizer with `detect_stack_use_after_return` | a lower bound of 0 |

**Cause.** One procedure received every kind of array as a descriptor. That of an expression starts at 0, like that of
`cells(0:9)`, and that of a section starts at 1, like that of `history(1:4)`. The code guessed which it had from the
address of the descriptor, and from its extents.

**Fix.** The compiler now decides. The generic has one specific procedure for an allocatable, one for a pointer, and one
for other arrays. The first two get exact bounds from `lbound`. The third compares no addresses any more.

The standard calls such a generic ambiguous. gfortran accepts it if `name` is a `class(*)` in one of the procedures,
and tries them from the last to the first. That held in 12.2 and 16.2, also through three levels of `use`, and 21 forms
of the argument `name` arrived intact. The dependence fails safely: a compiler that detects the ambiguity does not build
the library, and one with another order stores unknown bounds, which the test notices.

**What failed.**

- *A `class(*)` array.* gfortran then gives an expression lower bounds of 1, which looked like the whole solution. But
  12.2 passes `cells%salinity` without the offset of the component, and a vector subscript still starts at 0.
- *A field of the descriptor.* The tree dumps of a temporary and of `cells(0:9)` set the same values.
- *Refuse every array that starts at 0 when it is added.* That is safe, but stops programs that follow the manual, such
  as one with a fixed `u(0:n+1)` and `tuplelog_restore_variable`.

**Cost.** None at run time. A `name` that is no `character` can be an error at run time instead of at compile time.

**What remains.** An expression, and an array from 0 that is neither allocatable nor a pointer, have unknown bounds. Their
checkpoint is restored by `tuplelog_restore_variable`, or into an allocated array, but not into an unallocated one.
gfortran 12 passes an allocatable function result as an allocatable, so that keeps the bounds that the function gave it.

**Tests.** `allocatable_and_pointer_are_restored_with_any_bounds` in `bindings/c/tests/installed/fortran_arguments.rs`.
