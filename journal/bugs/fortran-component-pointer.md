# A Fortran pointer to a component had the elements of its neighbours

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** With `heights => cells%height`, associated in another procedure, a checkpoint of `[1, 2, 3, 4]` was
restored as `[1, 2, 0, 0]`, without an error.

**Cause.** A defect of gfortran. The descriptor of such a pointer has its stride in the field `span`, which an
assumed-shape dummy argument ignores. These are the results of a program without tuplelog:

| Dummy argument | gfortran 12.2 | gfortran 16.2 |
|---|---|---|
| plain, or `target` | wrong | wrong |
| `contiguous, target`, as the put had it | right | wrong |
| `contiguous`, or `pointer` | right | right |

**Fix.** Puts, collectives and `tuplelog_copy_array` have a `contiguous` argument without `target`.
`tuplelog_add_variable` and `tuplelog_restore_variable` have a specific procedure for pointers;
[the entry on bounds](fortran-bounds-of-variables.md) explains how. A section of such a pointer is no pointer, and
both refuse it by its `span`.

**What failed.**

- *Take the stride from `span`,* as the finder suggested. gfortran 12 leaves `span` undefined in an array that was
  allocated by `a = reshape(...)`: it held the 777 that a test had left on the stack. That would corrupt memory in
  ordinary programs, and even a refusal would hit them at random. So only those two calls read `span`, where
  allocatables take another path, and only to refuse.
- *`contiguous` for variables too.* The caller then copies every array that is not known to be contiguous. The copy has
  lower bounds of 0, so sections lose their bounds, and under `-Ofast` it is on the stack.

**Cost.** A variable that is a pointer is copied once more, on the heap. The caller of a collective or of
`tuplelog_copy_array` now copies a pointer or an assumed-shape argument, as it already did for a put. Under `-Ofast` with
a stack of 8 MiB, a broadcast of such an argument of 16 MB overflowed the stack, and so did a put.

**What remains.** An `associate` name of an array with an undefined `span` can be refused as a variable, if that garbage
is a small multiple of the element size. It was not seen, and the error says to pass a pointer or a copy.

**Test.** `pointer_to_a_component_has_its_own_elements` in `bindings/c/tests/installed/fortran_arguments.rs`. The cases
of that file also passed once with gfortran 16.2.
