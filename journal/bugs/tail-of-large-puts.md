# The slowest large puts took half as long again as in 0.9.0

**Found by** the comparison of releases: the p99 of `bench large-values` rose from 0.9 to 1.2 s to 1.0 to 1.6 s.

**Cause.** The chunk logs of a server had equal shares of its disk. Puts choose their shards at random, so in a closed loop they gather at one log, which drains no faster than the others.
The append window of 8 MiB did the same to the shards within a log.

The real disk was too noisy to show that. So a preloaded library made all writes, on a tmpfs, wait for one FIFO device of 400 MB/s. Every build then carried 235 to 253 operations/s. Four runs of 8 s each, with `--threads 10`:

| Build | p99, s |
|---|---|
| 0.9.0 | 1.66, 1.52, 1.54, 1.49 |
| 0.11.0 | 2.00, 2.36, 2.27, 2.12 |
| With a window of 1 GiB | 1.56, 1.53, 1.62, 1.47 |
| All transfers in the order of their start | 0.93, 0.89, 0.95, 0.82 |
| **Only the frames of chunk logs in that order** | 0.93, 0.86, 0.83, 0.86 |

The window protects slow links, so it stays. With all transfers in order, each MiB of the cleaner and each read of a replay would wait for whole frames of 16 MiB.

**Fix.** The chunk logs keep their turns, and give them to the oldest frame that has several pieces. Checkpoints, reads and background work keep their turns.

**Test.** `frames_of_chunk_logs_pass_oldest_first_and_other_pieces_keep_their_turns`.

**Cost.** The median rises, because the other logs now wait too. Three alternated runs of 3 s on a shared disk, of which only 0.9.0 had link-time optimization:

| Build | Operations/s | p50, ms | p99, ms | p99 of small calls, ms |
|---|---|---|---|---|
| 0.9.0 | 1,205, 1,033, 1,108 | 18, 21, 19 | 269, 317, 373 | 13, 15, 14 |
| Before | 1,069, 986, 945 | 20, 22, 25 | 362, 466, 328 | 15, 14, 18 |
| After | 1,187, 1,080, 956 | 34, 25, 31 | 170, 352, 195 | 16, 13, 17 |
