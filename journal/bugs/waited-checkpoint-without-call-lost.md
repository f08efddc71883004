# A checkpoint before the first call of a replay is lost

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** A replay waited for a checkpoint before its first call, made new calls, and was killed. The next incarnation
restored step 1 instead of 100 (2 of 2 runs). 0.2.0 does so too.

**Cause.** `handle_frontier` adopted a checkpoint of the replay only if it had more calls than the restored one. Equal calls do
not mean equal state. [The earlier fix](waited-checkpoint-in-replay.md) missed this. A promotion dropped such a checkpoint too.

**Fix.** The last checkpoint of the replay is also flushed if the replay has waited for any, once the first new call has completed
and before it returns. A promotion drops it only if the
original has committed another meanwhile, which may be the newer one.

**Failed attempt.** The first version flushed it at the frontier. But a restored checkpoint with new bytes counts as progress, so a program that
saves a time stamp at its start and always crashes after its last logged call would have been restarted forever.

**Rejected.** Adopting every such checkpoint. A program that saves at its start would flush an unchanged state in each recovery.

**What remains.** A standby that is promoted while it lags the original in a computation without calls can commit an earlier state than the
original did. The two have the same calls, so nothing orders them. That costs only computation.

**Cost.** One flush before the first new call returns.

**Test.** `checkpoint_before_the_first_replayed_call_is_flushed_only_if_the_replay_waited_for_it`. The promotion has no test.

**Regression of the fix.** A model that tested the fix suspected a crash loop that never fails its job. With one worker it does not show, presumably because
each crash holds the job. With a second worker, the job still ran after 13 starts, at a limit of 3 failures. A put at the frontier is sent again, and its
completion counted as the first new call, so a start time in the checkpoint looked like progress. Now only a call after the frontier call
starts the flush (`repeated_frontier_put_does_not_flush_a_checkpoint_before_the_first_replayed_call`).
