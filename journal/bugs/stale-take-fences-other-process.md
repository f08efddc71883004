# A take that outlives a restore fences another process

**Open. Found by** a model that tested the withdrawal of takes, and did not write it. It showed in 5 of 5 runs, and in 1 of 2 with 0.4.0.

**How it showed.** A `tuplelog tuple take` waited while all servers were restored from a backup. It noticed the restore and failed. An unrelated
process, which had got the same id since, was then fenced at its next put.

**Cause.** A failed session withdraws its take by revoking its incarnation. `is_write` in `rollback.rs` omits `Revoke`, so that is sent after a
detected restore, and on a connection that no check has verified.

**Not attempted.** A failed session processes no replies, so it cannot complete that check. Counting `Revoke` as a write would therefore also hold back
the withdrawal of a take after an ordinary outage. A fix must skip it after a detected restore, and run the check for it otherwise.

**Test.** [`stale_take_fences_other_process.py`](../../tools/known_issues/stale_take_fences_other_process.py), expected to fail.
