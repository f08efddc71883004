# The hold after a silence restarts workers that have no successor

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** The only machine of a job of 4 was cut off for 16 s, and one slot was free. One process moved, and the other
three live workers were killed when the machine returned (3 of 3 runs). 0.2.0 does so too.

**Suspected cause.** The open of the first successor holds the job, and `needs_successor` is false for any held job. That is right
after a resume, but not for workers that predate the hold.

**Open.** [The fix for expired workers](expired-worker-killed-without-successor.md) missed this case.

**Test.** [`hold_ends_assignments_without_slot.py`](../../tools/known_issues/hold_ends_assignments_without_slot.py), expected to
fail.
