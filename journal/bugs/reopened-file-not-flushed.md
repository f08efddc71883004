# A checkpoint skipped a Python file that had no buffer at the one before

**Found by** a model that tested the clients, and did not write them.

**How it showed.** A program wrote a file with `buffering=0`, saved, opened it again with a buffer, wrote, saved and was killed. The second write was lost, and the job exited with 0.

**Cause.** The result of the search for file objects is reused by descriptor and inode, and both were the same. That result was "no stream".

**Fix.** A file without a stream gets a mark on its open file description, `F_SETSIG` with the default signal. One without the mark is new, and is searched for. For a marked one, only the young
objects are, which finds a recent `os.fdopen`. A full search at each checkpoint would slow every program with an open HDF5 file.

**What remains.** A stream from `os.fdopen` that survives two garbage collections before the next checkpoint is missed until the result expires, after 100 times the duration of a search.

**Cost.** A search of the young objects at each checkpoint, while a file without a stream is open. With `gc.disable()`, or if that file is reopened between checkpoints, it covers all objects:
140 to 165 ms for 3 million in a debug build, instead of 1 to 3 ms. `test_checkpoint_beside_a_file_without_a_stream_does_not_search_the_heap` shows that.

**Test.** `test_checkpoint_flushes_a_file_that_had_no_stream_at_the_last_one`.

## A Fortran file on two units

The same tester found that a unit is not flushed if its file is also open on another, such as a reading one. `inquire` by the path returns one unit for each inode. This is open, and no fix has been tried.
An `inquire` of each unit number is left to try; it must avoid the internal units among the negative ones. `test_checkpoint_flushes_a_unit_whose_file_another_unit_reads` is expected to fail.
