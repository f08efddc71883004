# The wave of checkpoints in `put-take`

**Problem.** Runs of 20 s were a sixth slower than runs of 6 s ([cold-state.md](cold-state.md)), and nobody had profiled the later seconds. All processes start together, so their first checkpoints fall between
22 and 30 s after the start. In those 8 s the rate halves.

`put-take --processes 2000` on 10 cores, beside builds at idle priority, with the prefetches of [prefetch.md](prefetch.md). One run:

| | Before the wave | Its first half | Its second half |
|---|---|---|---|
| Thousand calls/s | 186 to 222 | 99 to 148 | 64 to 104 |
| Cores of the three tuple engines | 1.9 | 1.7 | 1.9 |
| Cores for snapshots and the cleaner | 0.1 | 0.2 | 1.0 |
| Cores for the checkpoints themselves: syncs, handshakes, and the checkpoint and control shards | 0.0 | 0.7 | 0.7 |

The dip is the same on tmpfs, so it is processor time. Trimming takes about 0.65 cores of the engines, or 0.75 µs for each tuple and replica. In the second half the cleaner reads files that are mostly garbage, and
copies tuples that are released a second or two later.

| Option | Result | Kept |
|---|---|---|
| The cleaner allows as much garbage as was released in 8 s, within `turnover_bytes` | It still ran: a log holds about 2.5 GB at the start of the wave, and that limit is 2 GiB. | no |
| **It pauses while a busy log releases 1.5 times what it writes, as far as the disk has room** | See below. In the test it copies nothing instead of 7.6 of 33 MB. | yes |
| One `CollectGarbage` for each shard in 25 ms, or in 200 ms | 110,000 and 114,000 calls/s against 121,000; p99 50 and 42 ms against 48. One run each, on a loaded machine. | no |

| The 12 s around the wave, on tmpfs, alternated | Thousand calls/s | Worst second | p99, ms |
|---|---|---|---|
| The first option | 110, 137, 127 | 86, 105, 88 | 51, 38, 41 |
| The pause | 124, 137, 144 | 97, 111, 113 | 40, 37, 37 |

The ranges overlap, and the first row also had the writer's channel of [prefetch.md](prefetch.md#few-calls-for-each-server). So the gain is likely but small: a few percent of a run of 30 s.

**Cost.** Garbage stays a few seconds longer. It was live data just before, and the allowance shrinks to nothing as the pressure approaches `High`.

**What remains.** A checkpoint of 4 KiB costs about 3 ms over all components. The tuples of one process are far apart, so each trimmed row has a page of its own in two maps.
