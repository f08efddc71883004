# How a tuple shard stores and finds tuples

## Problem

A server holds 10 million tuples or more. The targets were about 130 bytes per tuple with indexes, well under
1 µs per applied operation, and no pause over 100 ms from a snapshot, a table that grows, or an index build.
The oldest match must win, and no result may depend on which indexes a replica has.

`index-size.md` later replaced the index entries, the step of a build and the page length described here.

## Options

Only the chosen row of each table was built. The other figures are arithmetic.

| Tuple records | Bytes per tuple | Why not |
|---|---|---|
| Slab with a hash table from id to slot | about 75 | The table rehashes in one step, and a snapshot must sort the slots to be canonical. |
| A persistent B-tree from a library | about 130 | Ids only grow, so every leaf is left half full. |
| Pages of 64 sorted entries under a `BTreeMap`, copy-on-write (chosen) | 64 plus page headers | |

A record is one cache line. A key of up to 38 bytes is inside it, and the payload id is the tuple id.

| Index | Bytes per entry | Why not |
|---|---|---|
| Hash table of chains | 16-24 | Needs incremental growth, and doubly linked chains so that a take can leave the other indexes. |
| `BTreeSet` of (hash of the bound fields, tuple id) (chosen) | 33-35, measured | |

The ordered set gives oldest-first for free and never pauses. It costs more cache misses; see below.
An index is keyed by field types as well as by the bound fields, so a type wildcard never filters a long bucket.

## Index builds are logged

The first plan was to build indexes in unlogged maintenance steps, and to scan meanwhile. That fails in two places.
Every request of a new shape scans the shard on all three replicas until the build ends, and a restarted replica
replays its log with no index at all. So the leader defers a request whose index is incomplete, and proposes
`BuildIndex` steps of 2,048 records. Followers build in step with it, and a snapshot names the indexes, which
restore rebuilds in bulk. Apply still scans what an index does not cover, so results never depend on any of this.
The cost is latency for the first use of a shape: 293 commits on a shard of 600,000 tuples.

Waiters, watches and probe trackers need no build. They are stored under their own template, and a put does
one hash lookup per shape.

## Measurements

`cargo run --release -p tuplelog-state --example measure_tuple_state -- COUNT`: one thread, 6,400 processes, two
indexes. The 32-core machine was shared, at load 37 for this table, which is one run.

| Live tuples in one shard | 1,000 | 600,000 | 10 million |
|---|---|---|---|
| Put, then take it, per call | 0.34 µs | 0.99 µs | 1.7 µs |
| Take waits, then put, per call | 0.46 µs | 0.84 µs | 1.3 µs |
| Take a random old tuple, then put, per call | 0.58 µs | 2.5 µs | 2.7 µs |
| Trim, per determinant | 0.65-0.71 µs | 0.79-0.90 µs | 0.78-1.6 µs |
| Resident bytes per tuple, one index / two | | 102 / 136 | 97 / 132 |
| Index build, total (slowest step) | | 0.2 s (1.2 ms) | 7.9 s (11 ms) |
| Snapshot capture / write / restore | | 0.6 / 18 / 95 ms | 3.3 ms / 1.2 s / 4.8 s |
| Space deletion, slowest step | | 0.6 ms | 0.7 ms |

Pauses and memory meet their targets. Time per call does so only on small shards. The profile is cache misses: page
search 20%, B-tree descent in the page directory and the indexes about 30%. A hash index and a directly addressed
page directory are the next things to try.

Two changes, timed alternately three times at 600,000 tuples and load 116, so only the ranges mean anything:

| Version | Put, no index | Put, then take | Wait, then put | Random take |
|---|---|---|---|---|
| First | 0.37-1.4 µs | 1.9-4.2 µs | 2.2-2.6 µs | 4.9-5.1 µs |
| Sessions in a hash table instead of a `BTreeMap` | 0.20-0.24 µs | 1.3-2.2 µs | 1.6-2.4 µs | 4.0-7.3 µs |
| And: last page first, and two rounds of 8 independent loads instead of a binary search | 0.18-0.32 µs | 1.5-1.7 µs | 0.94-1.5 µs | 2.3-2.8 µs |

## Freeing is logged, and bounded

Payloads can be released only by a command, so maintenance cannot trim. A checkpoint takes effect at once in the
session row, and `CollectGarbage` commands free what it covers. The first budget was 8,192 rows, on a guess of
100 ns per row. A row costs about 1 µs, because its tuple is cold, so a step took 12-17 ms, more than the whole p99
target. The budget is now 1,024 (1.2-1.9 ms). One such step per commit could fall behind a hot shard, so each call
also frees two old rows for each row that it adds.

## Evidence

Property tests compare the shard with a model of plain lists, with restores at random points, corrupted commands,
and a balance of retained and released payloads. Test builds use steps of 3 or 4 records, so that they reach partial
builds and trims. They found no bug in the shard.

Each of R1-R16 has a scenario in `tuplelog-scenarios`. 24 mutations each removed one rule or one half of a rule. 23 made
the matching scenario fail. The other dropped empty determinants from a gather and passed, because the `read_all` of
that scenario was the frontier call, which is sent again. The scenario now has a later call, and fails under it.
