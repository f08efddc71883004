# Cold state, cores and the pipeline on one machine

## Problem

`put-take` with 6,400 processes was to reach 2.2 times Valkey with a p99 of 20 ms, and 20 servers with 6,400 separate processes 250,000 calls/s.
[call-path.md](call-path.md) had left two hints, and the guess that first touches of cold state dominate. All runs are verified, on an idle 32-core VM.

| Share of all samples | `put-take`, 456,000/s | 20 servers, 124,000/s |
|---|---|---|
| Load, user; kernel | 27%; 17% | 31%; 21% |
| Tuple engines, user; kernel | 13%; 2% | 12%; 12% |
| Data threads, user; kernel | 6%; 12% | 3%; 6% |
| Idle | 19% | 4% |

No symbol of user code has more than 1.5% of `put-take`, or 2% of the other.

## `put-take`

Runs of 6 s, in two rounds over all variants. The host slowed during the second, from the top of the table down.

| Variant, each alone | Thousand calls/s | Processor µs of the load for each call, first round |
|---|---|---|
| No change | 444, 459 | 31.5 |
| Each poll of a handle first prefetches its session, the path of its call and the keys of that path | 446, 443 | 30.3 |
| That, and the first element of seven queues of a handle stored inline, which saves a cold block for each | 459, 441 | 29.6 |
| The allocator purges after 10 s, not 1 s | 454, 418 | 31.5 |
| 20 generators, not 16 | 446, 409 | 31.6 |
| `--max-round 2ms`, not 4 ms | 453, 394 | 31.8 |
| **That, and 4 uncommitted entries for a shard, not 2** | 480, 432 | 30.4 |

- The layout changes save 4 to 6% of the load's processor time and gave no more calls. They need `unsafe` and a queue type of their own, and were not kept.
- Both hints were noise. So was our guess that the 16 generators were the limit: 20 used the same 14 cores.
- The deeper pipeline also gains with fewer processes: 39,000 and 40,000 against 29,000 and 35,000 for 64, and 161,000 and 163,000 against 153,000 and 157,000 for 512.
- The round of 2 ms is the default because it saves 1.2 ms of 17 on separate machines. Rounds used to need 8 calls each, so the shorter maximum would have
  doubled the rate at which they begin. That is now a rate of its own.

## 20 servers and 6,400 separate processes

`mixed` with 1 KiB in a closed loop, one run of 8 or 12 s each. The last two rows include the two layout changes.

| Variant | Thousand calls/s | p99, ms | Processor µs for each call: load; servers |
|---|---|---|---|
| No change | 124 | 383 | 120; 117 |
| Rounds of 2 ms, 4 uncommitted entries | 140 | 291 | 111; 106 |
| 20 shards instead of 40, and rounds of up to 16 ms | 163 | 323 | 102; 85 |
| **Servers on 12 cores, and the load on the other 20** | 212 | 106 | 86; 41 |

Most of the servers' time had been the cost of sharing cores with 6,400 processes. That is a property of the benchmark, not of a deployment, so it became
the option `--server-share` of the benchmark, and figures must say whether they used it.

The option itself was not timed on an idle machine; the last row set the same affinities from outside. The load used 18 of its 20 cores and the servers 9 of their 12,
so a smaller share for the servers is the next thing to try.

## Against earlier commits and the peers

Three rounds in the order of the rows. `put-take --processes 6400 --seconds 20 --warmup-seconds 5`, and `--processes 1 --seconds 2 --warmup-seconds 1`.

| Build | Thousand calls/s | p99, ms | One process: p50, ms |
|---|---|---|---|
| Now | 369, 365, 407 | 37, 51, 43 | 0.74, 0.71, 0.71 |
| Now, with `lto = "fat"` and one codegen unit | 345, 353, 372 | 53, 52, 47 | 0.67, 0.70, 0.68 |
| 7501a6a | 342, 358, 366 | 60, 64, 52 | 0.42, 0.46, 0.48 |
| 77f61fe | 337, 344, 335 | 48, 42, 56 | 0.61, 0.68, 0.67 |
| 5176353 | 326, 320, 335 | 53, 48, 48 | 0.68, 0.70, 0.76 |
| Valkey 9.1.0 | 258, 269, 270 | 35, 34, 34 | 0.97, 0.97, 0.94 |
| etcd 3.4.16; one run of 10 s for 6,400 | 22 | 475 | 1.07, 0.98, 0.99 |

- That is 1.4 to 1.5 times Valkey, so both targets are missed. A call costs about 56 µs of processor time, over half of it in the load, which bounds 32 cores at 570,000 calls/s.
- Runs of 20 s are a sixth slower than the runs of 6 s above, on another VM, and have about twice their p99. The later seconds were not profiled, and should be next.
- The whole-program build had given 494,000 and 537,000 at the end of a sequence in which the normal one began with 444,000. Alternated, it lost every round, and took over 6 minutes beside other builds.
- One process is slower than at 7501a6a, which polled by default. `--busy-poll 1ms` turns that on; it was not timed again.
- Batches (`--processes 256 --batch 64 --seconds 4 --retention-limit 16MiB`) gave 1,149,000, 1,109,000 and 1,112,000, against 1,161,000, 1,102,000 and 1,048,000 at 7501a6a.
