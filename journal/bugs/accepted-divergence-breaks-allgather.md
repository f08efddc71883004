# An accepted divergence in the length of bytes broke an allgather

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A job was suspended while rank 0 waited in an `allgather` of 70 KB of compressed data. A changed program had another length, and was
resumed with `--accept-divergence`. All members failed with a misalignment. That round was logged, so the old program failed too.

**Cause.** One round exchanges the lengths, and the next the encodings. The replay kept the old length, sent the new bytes, and the members cut the
concatenation at the old length. A value that had been small, and so had travelled in the first round, was also sent again.

**Fix.** The logged lengths decide only who sends in which round. The members decode one value after another. Without a divergence the calls are
the same, so version 3 has the fix too.

**A second case.** A total within 1 KiB of 64 MiB needs two rounds for the encodings, and one value spans both. If only the first was logged, an accepted
divergence joined its old start to its new end. The owner of that value now compares the result of the first round with its own bytes. If they differ, it sends a
marker in place of the end, and all members repeat both rounds. A logged second round stands, as any logged put does, so the calls of earlier logs are unchanged.

**Rejected.** Ending each round between two values: one value can exceed a round. A digest beside each length changes the first round of every `allgather`, and
so needs a new version of the collectives, which existing spaces would lack.

**Cost.** One member compares up to 64 MiB, in an `allgather` of that size only.

**Tests.** `allgather_continues_when_the_length_of_an_earlier_execution_stands` and `allgather_does_not_mix_executions_in_a_value_that_spans_two_rounds`, in
`collectives::tests`.
