# Checkpoints of named variables

## The problem

Each program serialized its own state. Python lost shapes and memory order, or used pickle. Fortran had a tuple
format that no other language could read, and copied each array three times: into the tuple, into its encoding, and
into the client.

## Options

| Option | Judgement |
|---|---|
| An encoded `Tuple` | It has no names, and is limited to 64 fields and 64 MiB. |
| `.npz` | Other tools read it. It adds a ZIP library and a second checksum pass, and cannot tell a Python `int` from a 0-d array. |
| A list of pointers that the checkpoint call copies | Fortran passes a temporary for a strided section, which is gone when the subroutine returns. |
| A builder that copies each variable as it is added (built) | It makes one copy, the buffer becomes the checkpoint, and decoded arrays share the restored buffer. |

The Fortran tuple format was never released, and is removed.

## What needed care

- As a field, a NumPy scalar becomes a built-in number. In a checkpoint that would cause a divergence: a `float32`
  array times a `numpy.float64` is `float64`, and times a `float` is `float32`. Scalars are stored as arrays without
  dimensions, and the order flag, which means nothing for those, tells them from a 0-d `ndarray`. C and Fortran may
  restore them as scalars.
- Python copied every restored checkpoint into `bytes` at the open. It now does so on first use.
- C first decoded the checkpoint for each variable. Decoding scans every bool array, so it now decodes once.
- A restart file is stored by content. A path would depend on the disk of the machine that died. The file is read
  before the call returns, because the model overwrites it next time, and restored by a rename, because a fenced
  incarnation may have it open.

## An array is more than its elements

A transposed NumPy array came back row-major, so `sum` rounded differently and every replay diverged. A Fortran array
`cells(0:9)` came back as `cells(1:10)`, and the run ended with a wrong number and exit code 0. A variable can now carry
a view, which only the language that stored it restores. The elements stay in plain order for the others.

### NumPy

Storing the permutation of the axes is not enough. NumPy also chooses its loops from gaps, signs of strides, alignment
and byte order, and two variables can be views of one array. Refusing those would break `u[1:-1, 1:-1]`. So the exact
strides are restored, in one zeroed allocation per set of overlapping arrays, whose gaps are never touched. Strided
elements go through a 256 KiB piece into the checkpoint, without a copy of the whole array.

The calling thread needs 11 to 14 ms of processor time for a contiguous array of 100 MB, where it needed 64 to 83, and
14 to 23 ms for its interior, where it needed 82 to 92 (and once 492). The first checkpoint of a handle maps the buffer, and took
126 ms. These are five calls each, in a development build on a busy machine.

The property test failed for all 8 seeds on the old code. On the first version of the new code it found that an empty
big-endian array came back little-endian.

A put or a collective sends only the elements. The receiver gets the same array in a replay, which is all that recovery
needs, and a tuple has no strides in the other languages.

### Fortran

An assumed-shape dummy has lower bounds of 1, and a generic cannot choose by `allocatable`. Tried with gfortran 12 and
flang 19:

| Option | Result |
|---|---|
| Assumed rank | `lbound` is 1. flang 19 cannot compile it. |
| An allocatable and a plain specific, from two modules | Both compilers refuse the call as ambiguous. |
| Only an allocatable specific | Exact, but sections, static arrays and expressions would no longer compile. |
| `class(*)`, and its descriptor | gfortran passes the right bounds, but the wrong elements for `particles%y`: 1, 4, 0 instead of 4, 5, 6. |
| The descriptor of a typed dummy (built) | gfortran passes the bounds of a variable, but 0 for a temporary, whose bounds are 1 by the standard. flang passes 1 for an allocatable. |

A temporary has its descriptor on the stack. So a descriptor elsewhere is trusted, and one on the stack is trusted
unless it could be a temporary. Otherwise the bounds are stored as unknown, and a restore that would have to invent them
is refused. `tuplelog_add_allocatable` is exact with any compiler. The property test found two wrong guesses: an empty
array keeps the bounds of its other dimensions, and the `transpose` of one element keeps those of its operand while it
looks contiguous (seed 47 of 100).

### Raw bytes in Fortran

The search for array descriptors misses scalar and `character(:)` components, and every descriptor of flang. A search
for any mapped address has no such gap, but refuses data at random: by estimate, 100 MB of doubles hold a misaligned
word that points into a mapped gigabyte about once in 1,400 checkpoints, and an `int32` index array far more often. So
the program declares its bytes plain. Fewer than 8 bytes cannot hold an address, and need no declaration.
