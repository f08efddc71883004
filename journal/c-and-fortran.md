# The C and Fortran clients

## Problem

Both must be thin, within 10% of the latency of Rust, and safe in a program that runs for 30 days: no leak per call,
no panic across the boundary, and arrays that keep their values and shape between languages.

## C: plain structs

| Option | Why or why not |
|---|---|
| Opaque builders, with one function per field type | Each field is a call that can fail, and each tuple must be freed. |
| A format string, as in `printf` | Unchecked by the compiler, and Fortran cannot call variadic functions. |
| Arrays of a struct that borrows its data (chosen) | A tuple is one initializer, and Fortran declares the same struct. |

Enumerators come in as `uint32_t`, because an invalid value in a Rust enum is undefined behaviour.

A received array is a slice of a network buffer, so it may be unaligned. Aligning it in the library would add a copy
that Fortran would then repeat. Instead `tuplelog_copy_array` is the one copy, as `to_elements` is in Rust. It also
checks the element type and the shape, and converts between row-major and column-major order.

## Fortran: one template

Four element types and four ranks are 16 variants of each array procedure, and Fortran 2008 has no assumed rank. The
preprocessor instantiates them from two include files. gfortran's preprocessor has no portable token pasting, so each
element type gets a module with the same private names, and `use` merges their generic interfaces. The first version
also took the module name from a macro. CMake's dependency scanner did not expand it, and compiled in the wrong order.

Tuples come from a function, `tuplelog_fields("halo", rank)`, rather than from an array constructor of fields.
Constructors of types with allocatable components have a reputation for leaking in gfortran; that was not tested.
The test programs run under AddressSanitizer, which found no leak in the chosen form.

## Latency

`bindings/latency/measure`: one process puts an array of doubles, takes it and copies it out, on a local cluster of three
servers. The languages alternate, seven runs each. A run is the median of 500 rounds at 1 KB, or of 20 at 4 MB. The
32-core machine was at load 115-239.

| Per put and take | Rust | C | Fortran |
|---|---|---|---|
| 1 KB, median run (range) | 1.94 ms (1.82-2.38) | 2.16 ms (1.86-2.37) | 2.22 ms (1.83-2.34) |
| 4 MB, median run (range) | 34.6 ms (33.2-46.5) | 38.1 ms (33.4-43.7) | 33.5 ms (28.8-106.6) |

The medians differ from Rust by +11%, +14%, +10% and -3%, so this run does not show the 10% target met. It does not show
a cost either: the runs of Rust alone spread over 30%, and Fortran, which calls C, beat it at 4 MB. All three copy the
array once on each side. The measurement needs repeating on an idle machine.

On an idle 32-core machine, with a rotating order, C was at -2% (1 KB) and +14% (4 MB) of Rust, and Fortran at +1% and
+1%; `figures-one-machine.md` has the ranges. C was slower than Fortran in all five runs at 4 MB, although Fortran calls it.
The cause was not found. A timeout cut off the last three runs at 4 MB.
