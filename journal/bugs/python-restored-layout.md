# A restored array had other strides, another alignment, or no memory of its own

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** After a recovery, `numpy.dot` of `work[1:].view(complex)` had other bits, and so had `numpy.exp` of a reversed view of one
element. `ndarray.resize` raised "does not own its data". Each made a deterministic worker fail at every restart.

**Cause.** A view was stored only if the flags of NumPy called the array strided or unaligned. They ignore the stride of an extent of 1, and
align a complex number as a real one, but NumPy's choice of a loop does not. Every restored array was a view of a `bytearray`.

**Fix.** The view is omitted only if the strides equal those of a new array, and the address is a multiple of 16, as that of a new one is. An array
without gaps that shares with no other variable is restored with memory of its own, also if it is big-endian. The format is unchanged.

**Rejected.** The results of calls stay views of a `bytearray`. NumPy computes in place in a large temporary that owns its memory, and may swap
the operands for that, so the replay of an old log might get other bits. Those arrays are the same in every incarnation anyway.

**A regression,** found by a model that tested the Python client: a taken array owned its memory only after a restore, so `factor * state.pop(name)`
had other bits in the replay. An array of 256 KiB or more that does not own its memory now has a view with a flag, and is restored as a view. That costs one
more copy at its restore. The test is `test_large_array_owns_its_memory_only_if_its_original_did`.
The first version stored the alignment of such an array too. A model that tested it found that equal states then had different digests, so a crash repeated beyond
`--max-failures` (`test_view_of_a_borrowed_array_does_not_depend_on_its_address`).

**Unchanged.** A variable comes back as its field type: a `bytearray` as `bytes`. Released programs may rely on that, and a write to it raises.
[An enumerator is refused](python-restored-types.md).

**Test.** `test_restored_array_has_the_layout_of_the_original` in `bindings/python/tests/test_views.py`.
