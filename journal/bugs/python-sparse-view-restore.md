# The restore of a column of a mapped file needed memory for the whole file

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A checkpoint of 8 KiB held one column of a `memmap` of 2 GiB. Under `ulimit -d` of 1 GiB every restart raised `MemoryError`.
Without a limit, 2,108 MB became resident.

**Cause.** To restore the strides, the span of a view came from `numpy.zeros`. That counts as private memory, which the file had not, and NumPy
asks for huge pages, so each element made 2 MiB resident.

**Fix.** A sparse view gets a mapping without huge pages and without a reservation. If the original was in a read-only or shared mapping, the new one
is shared too, and so has the same accounting and the same behavior in a fork. A bit of `memory_index` records that; older clients treat it
as a part of the index. The pages that hold elements cannot be evicted as those of the file could, so `checkpoint` refuses a view of such a
mapping if they exceed 64 MiB plus four times the elements.

**Rejected.** Shrinking the gaps changes the strides, and some vector loops of NumPy depend on their magnitude, so the bits might differ in silence.
A shared mapping for every view would let a forked pool see the later writes of its parent.

**Cost.** Such a view, for example one column of a table with more than about 16,000 rows of 4 KiB, was accepted before. The program must now
compute with a copy. A copy-on-write mapping (`mode="c"`) is restored as private memory. It lacked that check in 0.3.0.

**Tests.** The three tests of mapped files in `bindings/python/tests/test_views.py`.
