# The first call after a late import waits for the control shard

**Found by** a model that tested the fix of the pinned program, and did not write it.

**How it shows.** P5 promises that puts, takes and reads continue without the control shard. A worker that has imported a new module of its program blocks in its next call.

**Cause.** The control shard has the pin, and the call may be an effect of the changed code.

**Built and reverted** (85847e57). If the file was older than the OS process, the call waited for 3 s, and the check continued in the background until the next checkpoint or `finish`.
The test passed. But a worker that had started after an edit could put tuples of the new version during an outage, before its job failed.

**Open.** Giving each worker the pinned digests at its open closes only a part of that, by reasoning. One worker imports an unpinned module during the outage, and puts. The file is edited, and
another worker imports it. When the shard returns, the second check may arrive first, so that worker puts too. Refusing every file that is newer than its worker would refuse generated
modules. So a first import either waits or can mix two versions, and the wait is the lesser bug. To avoid it, import before the open.

**Test.** `test_put_after_an_import_needs_no_control_shard`, expected to fail.
