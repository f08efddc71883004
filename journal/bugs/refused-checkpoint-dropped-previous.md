# A refused checkpoint dropped the previous one

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker handled the `ValueError` of `checkpoint_file` on an open file. Its previous checkpoint was never flushed, so the log
was not trimmed, and the worker failed with `RetentionLimitError`.

**Cause.** A new checkpoint overwrites the memory of the previous one once another machine has that. The buffer was requested before the
file, the names, the ranks and the bool elements were checked, and also during an exchange, in which every checkpoint is refused.

**Fix.** Those checks come first. Python variables that may exceed the limit only with their headers get a new buffer.

**A failure during the copy.** A file that changes while it is read, a failed allocation, or an exception during the copy is noticed after the memory has been
overwritten. Avoiding that needs twice the memory for every checkpoint. So if no checkpoint follows within 10 s, plus 1 s for each 20 MB, the session fetches the previous one
from its holder and verifies it. It is then flushed. A first version only kept it, and a model that tested that found that it was never sent again: the agent reports no lost holder for a copy that it has discarded. Starting at the next call was rejected: a program may make calls while it fills its buffer.

If the holder is lost before that fetch, a crash [restores an older checkpoint](lost-holders-restore-older-checkpoint.md). Only a second buffer survives that, and
`checkpoint_is_flushed_although_its_holder_is_lost_just_after_a_failed_overwrite` is expected to fail. `checkpoint_is_flushed_although_the_copy_of_the_next_one_has_failed` shows the fetch, and
`checkpoint_whose_buffer_an_abandoned_one_has_overwritten_is_flushed` does on real processes.

**Cost.** Python reads a bool array once more; not measured. A copy that is slower than the above causes a needless download and flush, and delays the transfer of its checkpoint.

**Test.** `test_refused_checkpoint_leaves_the_previous_one_to_be_flushed` in `bindings/python/tests/test_checkpoints.py`, with five refusals.
