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

**Fix.** Every call has a specific procedure for pointers; [the entry on bounds](fortran-bounds-of-variables.md) explains how.
gfortran 12 leaves `span` undefined in an array that `reshape`, `pack`, `cshift`, `eoshift`, `spread` or `matmul` has allocated,
and a pointer inherits it. So a pointer is one of three kinds:

| Descriptor | Treatment |
|---|---|
| `span` cannot be the size of a derived type: it is no larger multiple of the element length, or leaves mapped memory. | `span` is ignored. |
| It has the type and the length of a derived type, or its target is static or on the stack. Only the heap has undefined spans. | It is indexed by `span`. |
| Any other | It is refused, because both readings are possible. gfortran 16.2 defined `span` in all six cases, so there it is indexed. |

A section of a pointer is no pointer. For a put the caller copies it, and other calls refuse it if its `span` may matter.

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
- *Index every pointer whose `span` is possible,* as 0.3.0 did. A garbage `span` of 16 then gave wrong elements in every call, where 0.2.0
  was right. And a put had no procedure for pointers, so the caller made its copy with any `span`.
- *A `class(*)` process, to make the generic `tuplelog_put` accept that procedure.* gfortran reports the ambiguity, and also if the other
  procedure has a process of assumed rank. It accepts `class(*) :: process(..)` beside a plain scalar.
- *Let the compiler address every pointer.* Its addressing is what reads the undefined `span`.
- *No `contiguous` argument in a put,* rejected by reasoning. An allocatable arrives with its own undefined `span`, so a check of it would
  refuse ordinary programs at random.

**Cost.** A pointer to a component is copied, on the heap, and costs one `msync` and up to a `dladdr` and a `pthread_getattr_np`; not measured.
Before gfortran 16, a pointer such as `view => cells(2:3)%height` of an allocatable `cells` is now refused. A `root`, an `operation` or an `index`
that is no default integer can be an error at run time instead of at compile time, and so can a wrong first argument beside a pointer.
With gfortran, the sources of the module need Fortran 2018. A program that uses it does not.

**What remains.** Both need an array whose `span` gfortran has left undefined.

- A pointer to it or an `associate` name of it is refused if the garbage is a possible `span`.
- A section of such a pointer can have wrong elements, as in any other statement of the program. The caller computes its address, and for a put
  its copy, from `span`. The library receives only the result. In a program without tuplelog, `sum(view(2:3))` of `[1, 2, 3, 4]` was 2
  with a `span` of 0, so no change to the binding can fix this.

**Tests.** In `bindings/c/tests/installed/fortran_arguments.rs`: `pointer_to_a_component_has_its_own_elements`,
`pointer_with_an_undefined_span_has_its_own_elements`, `put_of_a_pointer_with_an_undefined_span_has_its_own_elements`,
`pointer_with_an_ambiguous_span_is_refused` and `collective_does_not_copy_an_assumed_shape_array_to_the_stack`. The first also passed once with
gfortran 16.2.

**A regression that stays.** A model that tested this fix, and did not write it, found valid pointers that 0.3.0 accepted and that are now refused: those to a
component of an allocatable that is polymorphic, or that arrives through a dummy argument. Their descriptors equal one with an undefined `span`. A refusal was judged
better than wrong elements, and the manual now names these cases.
