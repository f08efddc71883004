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

**Fix.** Puts have a `contiguous` argument without `target`. Variables, collectives and `tuplelog_copy_array` have a
specific procedure each for allocatables, pointers and other arrays; [the entry on bounds](fortran-bounds-of-variables.md)
explains how. A pointer is indexed by its `span` only if that can be the size of a derived type: a larger multiple of the
element length, with which all elements lie in mapped memory. A section of such a pointer is no pointer, and is refused
by the same test.

**What failed.**

- *Take the stride from `span`,* as the finder suggested. gfortran 12 leaves `span` undefined in an array that was
  allocated by `a = reshape(...)`: it held the 777 that a test had left on the stack. That would corrupt memory in
  ordinary programs, and even a refusal would hit them at random. So allocatables take a path that ignores it.
- *`contiguous` for variables too.* The caller then copies every array that is not known to be contiguous. The copy has
  lower bounds of 0, so sections lose their bounds, and under `-Ofast` it is on the stack.
- *Index every pointer, and give collectives a `contiguous` argument.* This was the first fix, and a model that tested it
  found two regressions. A pointer inherits the undefined `span` of an allocatable that a subroutine has set by
  `reshape`. With a `span` of 0, `[1..6]` was stored as `1 1 1 1 1 1`, and its sum over two members was `2 2 3 4 5 6`,
  without an error. And the caller copies an assumed-shape array for a `contiguous` argument, so under `-Ofast` an
  allreduce of 16 MB overflowed a stack of 8 MiB.
- *One `pointer, intent(in)` argument for all targets,* which would include sections. gfortran 12 passes `cells%height`
  to it without the offset of the component.
- *Compare `span` with the element length only.* If `cells` is allocatable, the pointer gets the element length of the
  derived type, so the two are equal. It gets the type code too, which the test now reads first.
- *A procedure for pointers in `tuplelog_put` and `tuplelog_add`.* gfortran accepts the ambiguous generic only if a
  `class(*)` stands for an argument of an intrinsic type. With `class(*)` for the process it reports the ambiguity.

**Cost.** A pointer to a component is copied, on the heap, and costs one `msync`. A `root`, an `operation` or an `index`
that is no default integer can be an error at run time instead of at compile time.

**What remains.** All of it needs an array whose `span` gfortran has left undefined.

- A put or a `tuplelog_add` of a pointer to it has wrong elements, as in earlier releases. The caller makes that copy.
- If the garbage passes the test above, as 64 can for a small array, its descriptor equals that of a pointer to a component.
  Such a pointer then has wrong elements in every call, as it has when the program indexes it. Refusing both would stop
  programs with a correct pointer to a component. A section of it, or an `associate` name of the array, is refused.

**Tests.** In `bindings/c/tests/installed/fortran_arguments.rs`: `pointer_to_a_component_has_its_own_elements`,
`pointer_with_an_undefined_span_has_its_own_elements`, `collective_does_not_copy_an_assumed_shape_array_to_the_stack`, and
the expected failure `put_of_a_pointer_with_an_undefined_span_has_its_own_elements`. The first fix also passed once with
gfortran 16.2; the current one was run with 12.2 only.
