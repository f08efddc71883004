# Smaller indexes, and a faster first use

## Problem

At 10 million tuples a replica took 103 bytes per tuple plus 30 per index, so four indexes gave 222 against a target of 160.
The first use of four shapes at once waited 18 s: 407 commits per shard and index, each of 2,048 random B-tree insertions.
The p99 of two shapes was 3 times that at 1 million, and nothing had been run with 1 KiB tuples.

## Options

Only the chosen rows were built. The other figures are arithmetic.

| Entry | Bytes | Why not |
|---|---|---|
| `BTreeSet<(u64, u64)>` (before) | 30-35, measured | |
| `BTreeSet<u64>` of a 32-bit hash and 32 bits of the id | 17 | Four indexes leave no margin. |
| Hash table of 32-bit ids | 5-9 | Needs incremental growth, and a second structure to keep a large bucket in order of age. |
| Sorted runs, one per range of ids | 8 | A lookup searches every run, so it slows down as the shard grows. |
| The 8-byte entry in sorted leaves of up to 128, which grow by 8 (chosen) | 10, measured | |

The high half of the id chooses a partition, so ids stay 64 bits. A collision of 32-bit hashes only adds a candidate, and every
candidate was already compared with the template.

| Build | Why not |
|---|---|
| Scan instead of waiting | Over 10 ms per request on each replica, for every request that arrives before the index is ready. |
| On another thread, from a snapshot | Followers would not be in step with the log; see `matching.md`. |
| Partition everything by hash, then sort each part | Perhaps twice as fast again, but takes during the build need tombstones. |
| 32,768 records per commit, sorted and merged into the leaves in one pass (chosen) | |

A page of 64 records and the two counts of its `Arc` were 3,600 bytes, which mimalloc rounds up to 4,096. The payload table had the
same problem, 1,296 in 1,536. Pages now have 63 slots.

## Each change

`measure_tuple_state 833000`, which is one shard of 10 million tuples, alternated twice on a machine at load 100:

| | Before | After |
|---|---|---|
| Resident bytes per tuple with one index | 98 | 76 |
| For a second index | 35 | 10 |
| Build of a keyed index | 772, 804 ms in 407 steps | 227, 290 ms in 26 |
| Build of an index with one bucket | 262, 381 ms | 55, 123 ms |
| Put, then take it, per call | 2.3, 1.9 µs | 2.4, 1.6 µs |

The pages of 63 were not measured alone. They save 11 bytes by arithmetic, and a server without an index went from 103 to 91.

Lookups did not get faster: both structures miss the cache a few times. A build is about 100 ms of merging, 60 of scanning and 17 of
sorting. Merging rewrites most leaves in each step, so a step gets slower as the shard grows.

## Result

The figures at 1ff263d are in `figures-recovery.md`: 129 to 130 bytes with four indexes, a first use of 0.67 to 0.75 s, and a
p99 of at most 1.4 times that at 1 million. Four new shapes at once, as in the old benchmark, took 3.2 s instead of 18 (one run).

The old miss of the p99 was index builds inside the measured interval. With the new code and no warm-up, the shape that was answered during
the builds still had 33 ms against 9.4. The benchmark now times the builds in a phase of their own, and reports the pause that they cause.

With the default cache, one run gave 686 bytes per tuple at 1 million and 185 at 10 million. That is 129 per tuple and 0.56 GB per
server that does not depend on the number of tuples, most of it the log caches.

One of the three runs at 10 million had reads of up to 198 ms while no index was being built. The other two had 31 ms at most. The cause
was not found; a snapshot is not ruled out.

**Wrong guess.** We expected a step to take 2 ms. It takes 8 on average, and an engine has four shards, so a build pauses other calls for
up to 73 ms. That is why the step is not longer.
