# An accepted divergence in the length of bytes broke an allgather

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A job was suspended while rank 0 waited in an `allgather` of 70 KB of compressed data. A changed program had another length, and was
resumed with `--accept-divergence`. All members failed with a misalignment. That round was logged, so the old program failed too.

**Cause.** One round exchanges the lengths, and the next the encodings. The replay kept the old length, sent the new bytes, and the members cut the
concatenation at the old length. A value that had been small, and so had travelled in the first round, was also sent again.

**Fix.** The logged lengths decide only who sends in which round. The members decode one value after another. Without a divergence the calls are
the same, so version 3 has the fix too.

**Limit.** A total within 1 KiB of 64 MiB needs two rounds for the encodings, and one value spans both. If only the first was logged, an accepted
divergence joins its old start to its new end. `allgather_does_not_mix_executions_in_a_value_that_spans_two_rounds` shows that in memory, and is expected to fail.

**Cost.** None.

**Test.** `allgather_continues_when_the_length_of_an_earlier_execution_stands`, in `collectives::tests`.
