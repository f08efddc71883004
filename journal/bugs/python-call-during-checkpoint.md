# A call of another thread came between the copy of a checkpoint and its position

**Found by** a model that investigated an observation of another model, and did not write the client.

**How it showed.** One thread stored a transposed array of 128 MiB, and another took a tuple 20 ms later. Neither got the promised
`RuntimeError`. The checkpoint had the state before the take and the position after it, so a recovery lost the tuple.

**Cause.** `checkpoint` locked its handle twice, and flushed and copied in between, where NumPy and I/O release the GIL.

**Fix.** `checkpoint`, `suspend` and their file forms hold the handle from start to end.

**What failed.** At first that also locked out `sequence` and `is_replaying`. A model that tested the fix had a `sys.stdout` that marked the
lines of a replay, and every checkpoint raised `RuntimeError`. Both properties can now be read during a call
(`test_flush_reads_the_progress_during_a_checkpoint`).

**Cost.** A mapping or a stream that calls the same handle while it is read or flushed now gets `RuntimeError`.

**Test.** `test_no_call_comes_between_the_copy_of_a_checkpoint_and_its_position` in `bindings/python/tests/test_checkpoints.py`.
