# Storage at the target depth

## Problem

With 5 TB live, a server holds 50 million tuples in 6 replicas and about 25,000 files. No benchmark had been that deep. A review of
release 0.1 on five busy cores found:

| Tuples per server | 5 million | 16 million | 50 million |
|---|---|---|---|
| One scan of the cleaner, which moves 35 MB | 0.12 s | 0.39 s | 1.28 s |
| Snapshots | 0.27 GB | 0.86 GB | 2.7 GB, every 45 s |
| Restart | 2.8 s | 8.0 s | 19-33 s; 69 s after index builds |

A reclaim pass took 13.6 ms on the engine thread at 25,000 files. The new `bench depth` reproduced it on 7501a6a (one engine, a busy machine):
110 MB/s, 57 in the worst 20 s, amplification 2.9, stalls of 9.6 s, and a restart of 65 s.

A faster cleaner alone could not meet an amplification of 1.7 in a quota of 24 GB. The log costs 1.0 and the survivors 0.25, so
snapshots of 2.7 GB need 6 GB of log between them. But 12 GB live, the snapshots and a reserve of twice their size leave 3 GB, and puts
wait at `Full` long before that. A restart also read that whole log twice.

## Options for snapshots

Only the last was built. The others were rejected by calculation.

| Option | Why not, or why |
|---|---|
| Log the relocations | Frees the victims of the cleaner, but not the log window, the reserve or the replay. It would be a second mechanism beside snapshots. |
| Serialize everything, write the changed chunks | 1-2 s of processor time per round, which grows with the live data. |
| Rewrite changed blocks of 4,096 ids | 50,000 random takes dirty all 12,000 blocks. |
| One differential against the base | Costs the square root of the base times the changes, and keeping the base in memory can double the state. |
| **A chain of changed rows** | A byte of an increment costs at most three. Relocations are rows too. |

Each increment names its predecessor, so the manifest keeps its format and old data is a chain of one part. `IdMap` records changes with one mask
per page; comparing with a retained clone would have kept every old page alive. Rows that are added and removed between two snapshots cost nothing.

The interval between snapshots follows their *overhead*, not their length. My first formula used the length. While a space fills with small tuples,
an increment is as long as its log, so each interval would have been 12 times the last, with a replay of millions of puts at the end.

## The other changes

| Change | Reason | Effect |
|---|---|---|
| A list of 64-id groups for each file | The scan was the cleaner's limit | A pass visits only its victims. About 6 MB for 50 million dense ids. |
| An index of files, used only as a hint | Counts from six sources are easy to get wrong | Each decision still derives the references of that file afresh, so a missed update can delay space but not lose data. |
| Three passes at once | A pass has one request in flight | Not measured alone. |
| One large whole snapshot per log at a time | The reserve was 5.4 GB of 24 | About 1 GB. |
| Replicas load in parallel | | With one thread per core, the sixth replica on five cores took 3.3 s more by itself (busy machine). So there are more threads than cores. |
| Blocks of pages in `IdMap` | A clone cost 5 ms per 10 million rows, twice per whole snapshot or transfer | 64 times fewer reference counts. Not timed alone. |

The changes were measured together, not one by one. On the same busy machine as above, the first version gave 165 MB/s (limited by the
scheduler: the engine used a third of a core), amplification 1.38, a longest call of 184 ms, and a restart of 25 s.

## What went wrong

- Frequent snapshots shortened the log, so a follower needed a whole state after a second of lag. The tail is now four whole snapshots
  without pressure, which is the most that the old window gave.
- The test that a repair grows the disk of its leader by at most a tenth failed with 22%. The old window had hidden that a transfer stopped the
  cleaner for every file of its shard. The cleaner now moves the payloads of transfers too: 6%.
- Two replication tests had passed by luck of their seed: one needed two frames in the last segment, the other that no two appends are swapped.
- With six logs under one quota, the first quiet run stalled for 2.9 s. I guessed that `High` came too late, 0.7 GB before `Full`, and moved it to
  a quarter of the whole quota, with more background threads. The stall became 5.5 s, and 8.2 s at 150 million, so that guess was at best incomplete.
  The rates show that the disk filled while puts wrote only 1 GB more, and that puts slowed to 150-300 MB/s at the same point in runs that never
  filled it. My second guess: the first burst of cleaning writes packs faster than the device discards their victims. So the cleaner now pauses while
  removals lag, and segments are reused under `High` too. The effect of that is not measured; a busy machine did not reach the rate that causes the stall.

## Results

[Deep servers](figures-depth.md) has the figures from an idle machine, all from before that last change. The first quiet run at 50 million gave
490 MB/s, 313 in the worst 20 s, amplification 1.36 and a restart of 6.5 s.

Against 7501a6a, alternated three times on that machine, with all other changes of the release included:

| Work | 7501a6a | Now |
|---|---|---|
| `put-take --batch 64`, operations per second | 765,000; 677,000; 654,000 | 676,000; 714,000; 707,000 |
| `large-values`, MB/s | 1,006; 1,296; 1,097 | 1,088; 1,087; 1,279 |

## The cleaner without steps

After the last change above, one run at 50 million still had a call of 1.3 s. We expected a cleaner that was too slow, and traced the space of the six
logs twice a second. It was the opposite. At `Normal` the logs kept 4 GB of tail and cleaned nothing. At `High` they dropped the tail, every client
checkpointed, and the allowed garbage fell from 3/4 to 1/8, all in one second. Then 15 to 18 passes ran at once, the puts fell from 800 to 170 MB/s,
the pressure returned to `Normal`, and the cycle of about 14 s began again. The steady need is 125 MB/s of copies, and the bursts made 330.

| Variant, one run each on an idle machine | MB/s | Worst 20 s | Longest call | Passes at once |
|---|---|---|---|---|
| Before, until 12 GB were live | 514 | 392 | 1.3 s | not traced |
| Before, for 60 s | 450 | | 186 ms | up to 18 |
| The same with `--bulk-queue-size 32MiB`, in case the bulk scheduler starved the cleaner | 488 | | 363 ms | up to 17 |
| **The tail and the allowed garbage fall linearly with the room, and the number of passes follows the excess divided by the room**, until 12 GB were live | 561 | 444 | 151 ms | up to 6 |

The two rules replace the step, and were measured only together. The amplification fell from 1.41 to 1.33. The traced runs never reached `Full`, so
that the call of 1.3 s was a refused put remains a guess. The rate still swings between 330 and 700 MB/s, because clients checkpoint only at `High`.

Not built: counting the row of a payload as live bytes, so that segments of tiny tuples are never cleaned. It would leave 1.9 GB of headers in a quota of 24 GB.

### Small calls

They had been 14% slower at depth than in an empty space. A profile of both phases shows that the depth costs an engine 1.8 µs per call, in the
directories of the indexes, of a call that takes 1,800 µs. We then suspected the benchmark: its deep phase began with the first use of most of the 48 indexes of
tag and shard, and three busy servers had a p99 of 2.2 s there. It now builds them first, but the difference remained in two runs of two. In a third run, before that
change, the deep phase was the faster one. So the phases vary by more than the target of 10%, and the cause of the difference is not known.

### Final runs

One verified run in each column. The first three had an idle machine with 32 cores. The last shared one with a load average of 130.

| Tuples; quota of a server | 50 million; 24 GB | the same, `--rate 14650` | 150 million; 48 GB | 50 million; 12 GB; three servers |
|---|---|---|---|---|
| Puts, MB/s; in the worst 20 s | 561; 444 | 240; 237 | 583; 571 (30 s only) | |
| Amplification | 1.33 | 1.99 | 1.88 | |
| Longest call among the puts | 151 ms | 75 ms | 11.2 s | |
| Small calls, thousand/s, empty; deep | 112; 132 | 132; 112 | 134; 127 | |
| Their p99, ms | 8.9; 4.1 | 4.6; 5.9 | 4.7; 6.6 | |
| First use of a shape, s; of a tag, ms | 1.4; 1.5 | 1.0; 2.3 | 4.8; 1.4 | 8.1; 3.3 |
| p99 of a bystander meanwhile, ms | 21 | 11 | 15 | 193 |
| `read_all`, s; longest call of a bystander, ms | 0.94; 31 | 0.54; 17 | 0.44; 19 | 0.74; 45 |
| Restart of all, s | 7.5 | 7.9 | 16.9 | 18.7; of one, until it is current, 14.3 |

- In the paced run, counted from its intended start, a put had a p99 of 85 ms and a maximum of 292 ms, because a process that is late stays late for several puts.
- Its amplification is above the 1.7 that saturation meets. Small frames make the log fill new segments with zeros first, and the gradual cleaner starts earlier. Neither was isolated.
- Calls of 150 to 170 ms at saturation came with no slow log write. On a busy machine the longest came in the first seconds of the puts, with slow passes in all data threads or engines,
  which suggests first touches of fresh memory.
- At 150 million, all 256 producers were refused at `Full` for 11.2 s. The six logs have 8 GB of snapshots, `High` begins at most 8 GiB before the reserve, and each log reserves
  room only for its own whole snapshot. That they replaced their chains together is the likely cause, and was not traced.

## The call path: studied and not built

| Idea | Why not |
|---|---|
| Puts that return early and overlap across shards | A model check found four ordinary programs whose results change. |
| Ordered write-behind puts | Correct, and 1.35-1.58 times on `mixed`, but only because it reads the key that it has just put. `put_and_take_each` and `start_exchange` already offer that. |
| A reply before the commit | The death of a leader would restart a survivor. |
| Direct delivery between workers | P4 would depend on determinism, for 3% at the target rate. |

## Open

- The cleaner orders files by bytes alone. A segment of 35-byte tuples is half headers, so it looks worth cleaning, although each moved row costs more in increments than it frees.
- The logs of a server replace their chains independently, and under even load at about the same time.
- Chunk shards write their whole state into each increment: about 240 MB per server with the target sizes, by estimate.
- No run had 25,000 files; the quota of 24 GB gives about 1,000. A unit test has 2,300.
