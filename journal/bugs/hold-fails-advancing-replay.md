# The hold fails a job whose replay advances

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** A job was resumed with one more argument that changes no call. One thread replayed a call every 0.5 s, while
another waited with a further handle. After 30 s the job failed with `Divergence` (3 of 3 runs). 0.2.0 continues.

**Suspected cause.** Since [the fix for new handles](new-handle-escapes-hold.md), `Hold::check_stall` counts a member as stalled
as soon as one of its handles waits, whatever its own calls do.

**Open.** The renewals of the member have the time since its last call, which the check could use.

**Test.** [`hold_fails_advancing_replay.py`](../../tools/known_issues/hold_fails_advancing_replay.py), expected to fail.
