# Repeated large reads deadlocked at the memory limit

**The deadlock is fixed. Long waits remain open.**

**Found by** two models at once, on real processes: the author of [the order of refused reads](simultaneous-reads-test-times-out.md), and one that tested it. The bug is older than that change.

**How it showed.** 40 to 60 processes repeated a `read_all` and a checkpoint, without a fault. After 0 to 59 reads, none completed any more. Many held 9 to 11 of their 12 parts.

**Cause.** A reader with a lower id took over the permit of a shard, and its checkpoint ended that permit, although the part of the earlier holder stayed. Each time, the shard
then admitted a part of one more reader. At `Depleted` no large read passed, so no call completed and no reader could checkpoint. This is from the code and from `status`, which
does not show that level.

**Fix.**

- A lower id gets a further permit, and the earlier one stays. A shard has at most three, and up to six while their holders are stalled.
- Depleted memory admits the one call of each permit, and no permit expires then. A depleted disk alone still admits none.
- The readers pass in rounds. One of the next round overtakes a holder only after 5 s.

In one run of each version, on a busy machine, these were the completed reads, and in parentheses the readers that missed a deadline of 70 s:

| Version | 50 readers, 40,000 tuples, 24 MiB | 60, 150,000, 64 MiB | 40, 600,000, 256 MiB |
|---|---|---|---|
| Before | deadlock | 10 (60) | 11 (37) |
| The first two changes | 165 (0) | 101 (11) | 31 (26) |
| Also: a late reader has no position for 5 s | 107 (0) | 64 (33) | |
| **All three changes** | 110 (0) | 91 (0) | 48 (10) |
| Also: a late reader has no position for 10 s, and overtakes only 5 s after any grant | 125 (0) | 64 (16) | 34 (28) |

**Cost.** The memory can exceed `Depleted` by one read for each permit. No format changes.

**Still open.** If a read takes about a tenth of the limit, the memory stays full of parts, and the reads pass one at a time. The lowest id keeps overtaking another reader of the next
round, whose permits block the current one. Of 40 readers, 36 completed no read in 90 s. Six stalled holders on one shard could also still deadlock, which was not seen.
A full fix would reserve the memory of a call on all its shards before any part is logged, which needs a new request.

**Tests.** `depleted_memory_admits_one_large_read_for_each_checkpoint` and `readers_with_lower_ids_get_few_further_permits_and_end_no_earlier_one` failed before.
`tools/known_issues/repeated_large_reads_wait_for_minutes.py` is expected to fail.
