# Collectives within their limits were refused

**Found by** a model that tested the collectives from Python, and did not write them.

**How it showed.** `allgather` of four values of 16 MiB, and `minloc` of 22 MiB of float32, failed the job with "the limit is 67108864".

**Cause.** Each result had to fit one tuple, with the encoding of the values or with an int64 rank for each element.

**Fix.** `allgather` limits the contents, and concatenates the encodings in as many rounds as they need. `minloc` of more than 2,097,152 elements first
combines the values alone, which also checks their shapes, and then locates them in slices of that many elements.

Reading the code showed another instance: a sum that promotion had widened to 64 MiB was refused only where it was sent, as an invalid argument, and the
other members waited forever. A combined value above 64 MiB less 1 KiB now aborts the collective on every member.

**Rejected.** Raising the limit by the overhead of a tuple fails for thousands of ranks, whose headers add up. Comparing each member's value with the
extremum would save sending it twice, but that comparison can fail on one member alone, in a promotion that the combination never made.

**Cost.** Such a `minloc` sends its values twice. An operand within 1 KiB of 64 MiB could fit its message before. Only version 3 of the collectives changes.

**Tests.** `allgather_counts_only_the_contents_of_its_values`, `extremum_that_exceeds_a_message_with_its_ranks_is_located` and
`promoted_result_that_exceeds_a_message_is_aborted_by_every_member` in `crates/tuplelog/src/collectives/tests.rs`.
