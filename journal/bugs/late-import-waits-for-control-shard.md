# The first call after a late import waited for the control shard

**Found by** a model that tested the fix of the pinned program, and did not write it.

**How it showed.** P5 promises that puts, takes and reads continue without the control shard. A worker that had imported a new module of its program blocked in its next call.

**Cause.** The control shard has the pin, and the call may be an effect of the changed code.

**Fix.** If the file is older than the OS process, the call waits only for `failover_time`, and the check continues in the background. A checkpoint and a `finish` wait for all checks.
So every call of unpinned code is still in the log, where a replay compares it with whichever version is pinned.

**Rejected, by reasoning.** Giving each worker the pinned digests at its open: the first worker to import a module would still wait.

**Cost.** If a module was edited before a worker started, and its import falls into an outage, that worker can put tuples before the job fails with `ProgramChanged`. Restoring the
old file then ends in a `Divergence`, if those tuples differ. No design avoids both this and the wait, since two first imports cannot learn of each other during the outage.

**Test.** `test_put_after_an_import_needs_no_control_shard`.
