# The test of `bench rack-failure` expected a replay that need not exist

**Found by** the test suite, once, on a loaded machine.

**How it showed.** `replayed_bytes` was 0. Both lost workers had saved a checkpoint within 37 ms of the fault, and replayed one put each.

**Cause.** The fault comes 4 s after the start, and a checkpoint is due every 2 s. The period used to leave out the time in calls, so the second
checkpoint came after the fault. It now counts that time, and the two coincide. The recovery was right.

**Fix.** The test requires bytes if a worker has replayed more than its put. The test of `bench restart`, which replays from the first checkpoint,
now requires bytes instead of calls.
