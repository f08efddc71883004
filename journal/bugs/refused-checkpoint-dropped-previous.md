# A refused checkpoint dropped the previous one

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker handled the `ValueError` of `checkpoint_file` on an open file. Its previous checkpoint was never flushed, so the log
was not trimmed, and the worker failed with `RetentionLimitError`.

**Cause.** A new checkpoint overwrites the memory of the previous one once another machine has that. The buffer was requested before the
file, the names, the ranks and the bool elements were checked, and also during an exchange, in which every checkpoint is refused.

**Fix.** Those checks come first. Python variables that may exceed the limit only with their headers get a new buffer.

**What remains.** A file that changes while it is read, a failed allocation, or an exception during the copy is noticed after the memory has been
overwritten. Avoiding that needs twice the memory for every checkpoint. The other machine keeps the previous checkpoint, and
`is_checkpoint_due` is true until the next one. If the holders lose it first, a crash restores the durable checkpoint:
`checkpoint_is_flushed_although_the_copy_of_the_next_one_has_failed` shows that, and is expected to fail. It passes if the buffer is never reused.

**Cost.** Python reads a bool array once more; not measured.

**Test.** `test_refused_checkpoint_leaves_the_previous_one_to_be_flushed` in `bindings/python/tests/test_checkpoints.py`, with five refusals.
