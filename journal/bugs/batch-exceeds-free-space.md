# An atomic batch that exceeds the free space blocks

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** Under a quota of 256 MiB with 150 MB live, one `put_many` of 120 MB delivered none of its 4,000 tuples in 60 s
(2 of 2 runs). 0.2.0 drains it in 18 s.

**Suspected cause.** [The fix for partial batches](put-many-partial-on-one-shard.md) stores the whole batch before one entry
publishes it.

**Open.** That is the price of atomicity, but a batch that cannot fit could fail with an error instead of blocking.

**Test.** [`batch_exceeds_free_space.py`](../../tools/known_issues/batch_exceeds_free_space.py), expected to fail.
