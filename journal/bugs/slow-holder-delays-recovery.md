# A holder with a slow link delays a recovery without bound

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** The link of the holder of the newest copy of 50 MB dropped to 5 Mbit/s. The successor was still in `open` after
150 s (3 of 3 runs), although the other holder had the previous copy. 0.2.0 gives up after 20 s, and resumes after 46 s.

**Suspected cause.** Since [a search waits for a live holder](search-gave-up-on-live-holder.md), a download has no limit while
each piece arrives within 3 s.

**Open.** A download whose projected end exceeds the deadline could be abandoned if another copy exists.

**Test.** [`slow_holder_delays_recovery.py`](../../tools/known_issues/slow_holder_delays_recovery.py), expected to fail.
