# A worker that is lost with both holders restores an older checkpoint

**Found by** the models that wrote the code, as the limit of peer checkpoints.

**How it shows.** The machine of a worker and its holders in two other racks are killed together. The successor restores the durable checkpoint, and replays the longer log. Nothing is lost.

**Cause.** A peer checkpoint exists only in the memory of those machines. A worker with several streams keeps only its newest complete checkpoint there, so the loss of one holder with it suffices; see [checkpoint-parts.md](../checkpoint-parts.md).

**Open.** No live machine has the checkpoint, so the only fix is to flush every one to the servers, which peer checkpoints exist to avoid. It was not attempted.

The same happens if the copy exists but [is not available in time](../../docs/concepts/recovery.md#peer-checkpoints), as with a holder that stays paused. A longer wait would miss the 60 s instead. A flush cannot help then, because the worker is lost too.

**Tests.** `process_that_is_lost_with_its_holders_resumes_from_its_newest_checkpoint` and `test_successor_restores_the_checkpoint_of_a_paused_holder`, expected to fail.
