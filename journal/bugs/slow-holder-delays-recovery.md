# A slow download of a checkpoint delays a recovery without bound

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** A worker with checkpoints of 80 MB was moved to an agent with `--checkpoint-rate 1MB`. It had not resumed after 61 s
(2 of 2 runs), although a replay from the start takes 20 s. 0.2.0 gave up on the download after 20 s, and resumed after 59 s. A slow link
of one holder broke the 60 s in 1 of 11 runs, at 123 s.

**A wrong script.** The first one slowed the link of a holder with `gso_max_segs 1`. That slowed every link, and its control failed too.

**Suspected cause.** Since [a search waits for a live holder](search-gave-up-on-live-holder.md), a download has no limit while
each piece arrives within 3 s.

**Open.** A download whose projected end exceeds the deadline could be abandoned if another copy exists.

**Test.** [`slow_holder_delays_recovery.py`](../../tools/known_issues/slow_holder_delays_recovery.py), expected to fail.
