# A checkpoint before the first call of a replay is lost

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** A replay waited for a checkpoint before its first call, made new calls, and was killed. The next incarnation
restored step 1 instead of 100 (2 of 2 runs). 0.2.0 does so too.

**Suspected cause.** `handle_frontier` adopts a checkpoint of the replay only if it has more calls than the restored one. Equal
calls do not mean equal state.

**Open.** [The earlier fix](waited-checkpoint-in-replay.md) missed this. The checkpoint could also be adopted if the replay has
waited for it.

**Test.** [`waited_checkpoint_without_call_lost.py`](../../tools/known_issues/waited_checkpoint_without_call_lost.py), expected to
fail.
