# Checkpoint shards, and the path of a chunk

**Problem.** A put of 33 KiB waited behind the 4 MiB chunks of flushes in one log, one thread and one connection. One chunk engine was saturated at 1 GB/s.
Each reader of an uncached chunk read it from disk, and a growing log wrote each segment twice.

The figures are from three servers on 16 cores, beside builds on the other 16, alternated with 0.7.0. All commands start with `tuplelog bench`.

| Command | Target | 0.7.0 | Now |
|---|---|---|---|
| S: `checkpoint-storm --processes 640 --rate 30000 --tuple-bytes heavy-tailed --storm-processes 16 --checkpoint-bytes 100MB --fault-second 3 --seconds 10 --data-dir /dev/shm`; p99 in the storm / steady, ms | 2 times | 124 / 10; 95 / 14; earlier 111 / 9 | 33 / 15; 35 / 13; 18 / 12: **missed in two of three** |
| L: `put-take --processes 64 --tuple-bytes 1MiB --retention-limit 16MiB --seconds 4 --data-dir /dev/shm`; MB/s | 1.8 times | 951; 940; earlier 1,017 to 1,151 | 1,336; 1,305; 1,402: **missed**, at 1.4 times |
| Z: `put-take --processes 64 --tuple-bytes 8KiB --rate 8000 --seconds 5`; bytes written for each byte put | 0.5 times | 7.6; 8.2; earlier 6.9 to 7.8 | 3.4; 3.5; 3.7 |
| Its median, ms | 1.1 times | 2.3; 2.1 | 2.9; 2.8; 2.4: **missed**; in four earlier pairs 0.94 to 1.22 times |
| 384 readers of 4 MiB; disk reads of three replicas, one run | 6 | 22 | 3 |

Each row follows one change: S the checkpoint shards, L the engines, Z the zero fill, and the last the shared reads. They were not built apart.

## A kind of shard

| Option | Result |
|---|---|
| Even chunk shards for checkpoints, odd ones for tuples, as in the prototype | It changes where the chunks of a tuple are, which the tuple state stores. The separation needs an even number of engines, and the planner could give one server all leaders of a class. |
| The low numbers for tuples, the high ones for checkpoints | No tuple moves, but each store must know the boundary, and the planner still does not. |
| **A fourth `ShardKind`** | Engines, logs, connections, placement and backups are already by kind. A space and the cluster each gain one count, and 0 means the old layout. |

The checkpoint shards are a third of the former chunk shards, because each recovery fences every shard of its space. An existing cluster gets none.
Adding them would need a new log in each running store. On a real disk, one run of S gave 50 / 21 ms against 118 / 23, and its storm took 5.6 s against 4.1.

## Why L stops at 1.4 times

With one engine the run uses 9 cores, and that engine is 92 to 97% busy. With three, no thread is above 65%, and the run uses 13.2 of the 16 virtual cores, which it shares with the script that samples it. A
byte costs 8.5 to 10 ns in both, so 1.8 times would need all 16 without a gap. The profile is flat:

| Share | Where |
|---|---|
| 50% | the kernel: wakeups and interrupts 19%, socket and tmpfs copies 8%, page lookups and allocation 5% |
| 13% | AES-GCM |
| 11% | copies in user space, of which 3% build frames |
| 3% | two CRCs of each payload |

Single runs with two, three or four engines, 9 or 18 shards, a bulk queue of 16 MiB, or smaller caches all gave 1,380 to 1,540 MB/s. I had guessed that the bulk queue serialized the
writers; it does not limit this run. The copies and the checksum that storage could save are about 6%, so they were not built. Three engines and a checkpoint engine raise the memory
of the three servers from 1.0 to 2.1 GB, through their caches.

## Two regressions on the way

**The steady p99 of S doubled,** from 9 to 15 ms to 19 to 23, which made the ratio look met: 1.1 to 1.5. Smaller caches changed nothing. The zero fill had also kept the creation of a segment off the
writer thread, and an allocation of 32 MiB is slow on tmpfs. Every log now gets its next segment from a background job, which writes zeros only for a nearly idle one. The steady p99 is 12 to 15 ms again.

**170 MiB no longer fitted a quota of 256 MiB,** because each of four bulk logs reserves a chunk for each leader. A small quota now gives a store fewer logs.

## Small calls on a saturated disk

`mixed --processes 6400 --seconds 12`, one run each. For the second row, a preloaded library made the three servers share one FIFO device.

| Disk | Operations/s | Small calls, p50 / p99, ms | Large calls, p99 / maximum |
|---|---|---|---|
| The real one, with 13.7 cores busy | 87,600 | 65 / 172 | 0.8 / 1.4 s |
| 500 MB/s | 31,300 | 11 / 27 | 13.6 / 14.9 s |

So the bulk queue needs no change. When the disk is the limit, the processes collect at their large puts: 6,400 of them at about 600 a second wait 10 s. When the processors are, each call of a closed loop
waits 6,400 / 87,600 s on average. The commit times of large tuples do not steer the bulk queue: their frames are what it paces.
