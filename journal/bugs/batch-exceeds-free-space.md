# An atomic batch that exceeds the free space blocks

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** Under a quota of 256 MiB with 150 MB live, one `put_many` of 120 MB delivered none of its 4,000 tuples in 60 s
(2 of 2 runs). 0.2.0 drains it in 18 s.

**Cause.** [The fix for partial batches](put-many-partial-on-one-shard.md) stores the whole batch before one entry publishes it.

**No fix can drain it.** The manual promises that the batch is atomic and durable. So when its first tuple is taken, all 120 MB are on the disks, beside 150 MB that nobody
takes. That is 270 MB, and the quota is 268. 0.2.0 drained it only by breaking the promise.

**What changed.** A batch that exceeds the quota of an empty cluster already failed before any effect. One that could fit, and does not now, waits. Its warning and the error at its deadline
now have both sizes, and say that it is stored whole.

**Rejected.** An error for a batch that waits. No server can tell live tuples that nobody will take from those of a slow consumer, so that would fail the producers of a job
that only has a backlog. `deadline` bounds the wait for a program that knows better.

**Still open.** The limit for the error is the quota less a quarter of the write reserve. A batch just under that can never fit either, and only waits.

**Tests.** `put_or_checkpoint_that_exceeds_the_quota_is_refused_with_the_cause` and `put_that_exceeds_the_free_space_waits_with_both_sizes`.

**Since then,** such a batch ends as [a stall](../stalls.md), unless a consumer is active.
