# Repeated large reads deadlocked at the memory limit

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

**Tests.** `depleted_memory_admits_one_large_read_for_each_checkpoint` and `readers_with_lower_ids_get_few_further_permits_and_end_no_earlier_one` failed before.

## The long waits that remained

**How they showed.** If a read took about a tenth of the limit, 36 of 40 readers completed no read in 90 s.

**Cause.** Each shard formed its rounds by its own clock, so the shards disagreed on them, and only the process id was common. The lowest id kept overtaking a reader
of the next round, whose permits blocked the current one. A permit also admitted the next read of its holder until the shard had learned of the checkpoint between the two.

**Fix.** Tickets replace the rounds, as in Lamport's bakery algorithm. A refusal offers one above all that the shard has seen. The client sends the same ticket to all shards, and keeps
it until its next checkpoint, so a process that needs two reads for a checkpoint keeps its position. A permit admits no later ticket. That of an earlier incarnation ranks last, because
its successor has a new ticket. In one run of 40 readers under 12 MiB, at a load of 200, 160 reads took 14 s in the median and at most 18 s.

**A regression of the first version.** A later reader never got a further permit. So a holder that was blocked in a take stopped the coordinator that would have woken it, where 0.4.0
admitted the lower id. An existing test showed that change, and its setup was wrongly adapted without a replacement for the case. A model that tested the fix, and did not write it, found the
deadlock on real processes. A lower id now passes after 5 s, and `later_reader_with_a_lower_id_passes_a_blocked_holder_at_depleted_memory` failed without that.

**Still open,** as in 0.4.0. Depleted memory admits no higher id beside a blocked holder, which can deadlock. To admit every such reader would remove the bound
on the memory. `reader_with_a_higher_id_passes_a_blocked_holder_at_depleted_memory` is expected to fail.

**A wrong guess** was that a fix must reserve the memory of a call on all its shards. A common order was enough.

**Cost.** The wire format. A reader far from the front repeats its request up to 1 s apart, instead of 250 ms. Six stalled holders on one shard could still deadlock, which was not seen.

**Tests.** `processes_that_repeat_a_large_read_are_admitted_in_turn` and `permit_of_an_earlier_incarnation_blocks_no_reader_at_depleted_memory` failed before.
`repeated_reads_of_all_tuples_complete_in_every_process` replaces the script that showed the waits on real servers. It runs only with `--ignored`.
`readers_with_lower_ids_get_few_further_permits_and_end_no_earlier_one` now allows 6 s for each admission, instead of 1 s, and
`delayed_readers_with_lower_ranks_get_few_further_permits_at_once` keeps that 1 s for equal tickets. A later ticket overtakes only after 5 s.

## Two reads for one checkpoint

**Found by** the model that tested the tickets, with 16 readers.

**How it showed.** 30 processes each made two `read_all` of 30,000 tuples and then a checkpoint, under `--memory-limit 12MiB`. No read completed after the first few.

**Cause.** At depleted memory a permit admitted one call, and ended only with a checkpoint, which no holder could reach.

**Fix.** 20 s after its grant, the permit with the lowest rank is extended to the next call of its holder. The permits of a shard have three extensions together.
The delay keeps the earlier bound for every job that drains without them.

**Cost.** The memory can exceed `Depleted` by three more reads. The case above completed in 3 of 3 runs, but took 46, 64 and 85 s, most of it in those delays.

**Still open.** A process that needs more than four reads waits. So does a holder with a higher rank than one that is blocked.

**Tests.** `process_completes_two_large_reads_before_a_checkpoint_at_depleted_memory` failed before.
`depleted_memory_admits_few_reads_of_a_process_that_never_checkpoints` limits the cost.

## The permits were removed

[Compact determinants and one queue](../match-blocks.md) have replaced the permits and the tickets. `exhausted_memory_admits_some_large_reads_of_every_process_for_each_checkpoint` covers the cases that were open.
