# Overlapping the cache misses of a call

## Where the time goes

`put-take --processes 2000` on 10 cores of a 32-core VM (AMD EPYC, Zen 4) at 81579a27: five generators of 400 processes, and three servers with one tuple engine and two socket threads each.
Builds ran beside it at idle priority. One run of 20 s, built without LTO, gave 108,000 calls/s, a median of 16 ms and a p99 of 50 ms. Valkey with 5 shards gave 74,000.

| Processor µs for each call | Kernel | User | The least that it could be |
|---|---|---|---|
| Generator, with the client and the verification | 12.0 | 22.0 | 12 for `sendto`, `recvmmsg` and `epoll_wait`; 1 for AES-GCM and the hashes |
| Socket threads | 9.2 | 6.0 | 9 for `recvmmsg` and `sendmmsg`; 0.7 for AES-GCM |
| Three engines | 1.8 | 14.7 | 1.5 for TCP; 0.8 for AES-GCM and CRC; 3 for the state machine in a warm cache |
| Three writers | 1.5 | 0.9 | 1.5 for the disk |
| Snapshots, checkpoints and the control shard | 0.6 | 1.4 | |
| Sum | 25 | 45 | 30, which is 330,000 calls/s on these cores |

The cores were idle for another 18 µs. The last column takes the measured time of the system calls as given, since each process has a socket of its own.

The VM has no counters, so the samples were grouped by instruction. In the generator, 100 instructions had 13.4 of 25.9 µs in the program, and nearly all follow the first load from an object. The engines had 5.0
of 14.0 µs in 45 instructions, and the socket threads 2.6 of 5.5 in 25. One such load costs 150 to 300 ns.

## Why it failed before

[cold-state.md](cold-state.md) and [small-operations.md](small-operations.md) prefetched the handle, and gained 4% and nothing. Our first version did the same, and its profile still had misses *inside* the prefetched 9,464 bytes.
A C program touches a third of the lines of a cold object, each after the other:

| ns for an object of; two runs | 8 lines | 24 lines | 48 lines | 96 lines |
|---|---|---|---|---|
| No prefetch | 214, 167 | 824, 742 | 992, 887 | 3,574, 3,017 |
| `prefetcht0` of each line first | 262, 299 | 429, 382 | 1,255, 1,095 | 2,481, 2,173 |
| `prefetcht1` | 294, 162 | 905, 811 | 570, 509 | 800, 749 |
| A load of each line | 284, 235 | 373, 325 | 717, 586 | 944, 885 |

So this processor seems to drop `prefetcht0` beyond about 24 outstanding lines. Long values are now read, and only short ones get the instruction.

## Method

Rates on this machine varied by a factor of two. So two builds ran *at the same time* on the same cores, each with 2,000 processes, in one profile. A part that neither build changes differs by about 3%. Each row is one such pair.

| Change | User µs for each call, without and with it | Kept |
|---|---|---|
| Engines prefetch the sessions of a batch, the ends of their determinant logs, and the entry | engines: 15.3, 14.1 | yes |
| The client prefetches its handle with `prefetcht0`, and then its queues, its pending request and its path | generator: 29.1, 25.5 | yes |
| Socket threads prefetch the paths, the clients and the payloads of a batch | socket threads: 8.3, 7.3 | yes |
| `prefetcht1` for all values | generator: 22.5, 23.3 | no |
| `prefetcht1` for values above 8 lines | generator: 18.0, 17.6 | no |
| Loads for values above 10 lines | generator: 21.2, 19.3 | yes |
| A LIFO cache for each thread in front of mimalloc, whose free list is the top miss | all, with the kernel: 84.2, 82.1 | no: it is an allocator of our own, and no Python or C worker would gain |
| The system allocator | all, with the kernel: 80.4, 92.8 | no |
| All kept rows, with inputs and outputs of engines that are half and a quarter as large | generator: 25.8, 18.7; engines: 16.7, 15.0; socket threads: 6.3, 6.1; all, with the kernel: 79.4, 68.9 | |

Trimming prefetches its records and payload rows too, and a page of an `IdMap` now has a mask of its values, so that a removal reads no other slot. Neither was timed alone.
Loads for values of any length gave the generator 16.0 µs against 14.3.

## Result

81579a27 against 9e85ec17, which also has the other changes between them. The machine had a load average of 60 to 100 from builds, so only the simultaneous pairs are steady.

| Load | Figure | 81579a27 | 9e85ec17 |
|---|---|---|---|
| `put-take --processes 2000`, simultaneous | µs for each call, all threads | 89.5, 88.5, 81.8 | 79.7, 76.6, 73.4 |
| the same, alternated | thousand calls/s; Valkey in the same rounds: 40, 70, 66 | 52, 83, 103 | 56, 100, 102 |
| | p99, ms; Valkey: 111, 50, 56 | 77, 70, 46 | 76, 44, 52 |
| `hot-key --processes 2000`, alternated | thousand calls/s | 77, 75, 98 | 84, 76, 109 |
| `put-take --processes 1`, alternated | p50, ms | 0.61, 0.67, 0.66 | 0.62, 0.60, 0.69 |
| `put-take --processes 80 --batch 64`, simultaneous | µs for each tuple | 17.8, 20.5, 19.1 | 18.3, 21.9, 19.1 |

A call costs 10 to 13% less. Batches, whose state is warm, may cost up to 6% more. That is 1.4 to 1.5 times Valkey on these cores, so **twice is missed**. With 3, 4, 5, 6 and 8 shards Valkey carried 56, 77, 93, 93 and 50
thousand calls/s in one run each, so its best is about one shard for two cores.

## What stands in the way

In the quietest run after the change, which lasted 34 s and included a [wave of checkpoints](checkpoint-waves.md), a call cost 47 µs:

| µs for each call | Kernel | User |
|---|---|---|
| Generator | 9.5 | 13.7 |
| Socket threads | 6.6 | 3.7 |
| Engines | 1.3 | 9.6 |
| Writers, snapshots and the cleaner | 1.1 | 1.7 |

- A third is the UDP path of the kernel, for a socket that is cold too. One socket for all handles of a thread would allow batches there. It was not built: a worker has one handle, so only the benchmark would gain, and each client
  of Valkey has a connection of its own.
- The user time is flat. The prefetch of the 148 lines of a handle and of what they point to is its largest item, then the tasks and wakers of tokio, and the free lists of the allocator.
- One or two of the ten cores are idle, while threads wait for three or four cores' worth of time, because this kernel packs woken threads onto busy cores.

## Few calls for each server

`mixed` with heavy-tailed tuples, 18,000 calls/s on 8 servers of 4 threads, one run. A call costs the servers 320 µs instead of 25, in 4.3 context switches of the three kinds of thread below and 5.3 packets.

| Threads of all servers | Cores | Context switches per second | Largest parts |
|---|---|---|---|
| Tuple engines | 2.5 | 19,800 | a quarter Raft and apply, a seventh `send`, a seventh receiving from peers |
| Socket threads | 1.1 | 23,400 | one wakeup for each request and each reply |
| Writers of tuple logs | 1.0 | 35,100 | a quarter the extents and the inode of segments that were never written before |

- The channel of a writer spins and yields before it blocks, which was 9% of that thread. With the channel of the standard library, three simultaneous pairs gave 82 and 73, 78 and 74, and 81 and 84 µs for each call. It was not kept.
- Zeros in new segments would save that quarter, and double the bytes that a growing log writes. It was not tried.
- Rounds at lower rates would save packets and add about 2 ms to each call. On separate machines, which are bound by latency, runs without rounds were faster ([forwarding.md](forwarding.md#calls-in-flight-as-the-trigger)). It was not tried.

## On 32 cores

[The final comparison](../docs/reference/performance.md#0120-on-one-machine) shows no gain over 0.9.0: 268 to 292 against 254 to 324 thousand calls/s. That is 1.1 times Valkey, against a target of 2. So the saving that 10 cores showed is below the noise there, or the
machine has another limit. It was not profiled at that size.
