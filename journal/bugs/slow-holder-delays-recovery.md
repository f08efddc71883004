# A slow download of a checkpoint delays a recovery without bound

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** A worker with checkpoints of 80 MB was moved to an agent with `--checkpoint-rate 1MB`. It had not resumed after 61 s
(2 of 2 runs), although a replay from the start takes 20 s. 0.2.0 gave up on the download after 20 s, and resumed after 59 s. A slow link
of one holder broke the 60 s in 1 of 11 runs, at 123 s.

**A wrong script.** The first one slowed the link of a holder with `gso_max_segs 1`. That slowed every link, and its control failed too.

**Cause.** Since [a search waits for a live holder](search-gave-up-on-live-holder.md), a download had no limit while
each piece arrived within 3 s.

**Fix.** From 5 s on, a download that needs over 40 s more at its mean rate gives way. It does so once to another copy that is at most one period
older, and is repeated if that fails. Otherwise it gives way to the durable checkpoint, if the download of that at the same rate, plus its
replay, ends sooner. The label of each copy has both figures. The worker of the script now resumes after 39 s.

**Rejected.** A fixed limit, as in 0.2.0: the durable checkpoint can be minutes old. Assuming that the servers are faster than the holder: if the
link of the new machine is the slow one, every worker on it would download twice and replay more.

**What remains.** If both holders are slow and the durable checkpoint is as large, the recovery waits, even if the servers would be faster.

**Cost.** If the link of the new machine is the slow one, a recovery that misses the deadline anyway loses 5 s more, and one period.

**Tests.** The two tests `slow_download_gives_way_*` of the checkpoint store, and `label_has_the_replay_time_since_the_durable_checkpoint`.

**Regression of the fix.** A model that tested the fix found that a download of 48 s was abandoned for a replay of about 13 minutes. The slow
link was that of the successor, and only the durable checkpoint was priced at the measured rate, not the 400 MB of its log. Now both are
(`slow_download_continues_if_the_log_would_take_longer_at_its_rate`).
