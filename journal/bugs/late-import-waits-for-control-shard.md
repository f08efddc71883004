# The first call after a late import waits for the control shard

**Found by** a model that tested the fix of the pinned program, and did not write it.

**How it shows.** P5 promises that puts, takes and reads continue without the control shard. A worker that has imported a new module of its program blocks in its next call.

**Cause.** The control shard has the pin, and the call may be an effect of the changed code.

**Open.** Comparing only at the next checkpoint would let two versions put tuples, which is worse. Not tried: giving each worker the pinned digests at its open, so that
only the first worker to import a module waits.

**Test.** `test_put_after_an_import_needs_no_control_shard`, expected to fail.
