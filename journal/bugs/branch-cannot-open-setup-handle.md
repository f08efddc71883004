# A branch fails if its program finishes a handle at each start

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Open.** Reproduced from a lead, by the model that fixed the shared children of branches.

**How it shows.** A worker opens and finishes the handle `setup` at each start. `job branch` exits with 0, and the original can be resumed, but the resumed branch
fails. No result is wrong.

**Cause.** A successor replays the kept log of a finished handle. A copy has no logs, so the name is only finished there, and its open fails with `AlreadyFinished`.

**No fix was built.** Refusing each job with such a handle would also refuse programs that open it only at their first start, whose branches work, and the control
shard cannot tell the two apart. Leaving the name free would repeat effects that the copied tuples already have. Copying the log needs a command that writes
determinants and pinned tuples to the tuple shards of another space.

A second form was reasoned, not reproduced. The command compares a `finish` with the newest checkpoint of the worker's handles, but a thread with an older one may open
that handle again. Comparing with the oldest would refuse each worker that has a handle without a checkpoint.

**Test.** `tools/known_issues/branch_cannot_open_setup_handle.py`, which is expected to fail.
