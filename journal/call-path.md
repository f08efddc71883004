# Batched system calls, deleted mechanisms, and the number of relays

The targets were 2.2 times Valkey for `put-take` on one machine, and 300,000 Zipf operations/s through a rack loss on separate machines.

## One machine

An idle 32-core VM, `put-take --processes 6400`, 12 s after 5 s, three alternated rounds, all verified. The host was contended in the first
round and quiet in the last, so compare within a column.

| Variant | Thousand calls/s | p99, ms | Processor µs for each call in the last round: load; servers |
|---|---|---|---|
| 7501a6a | 350, 423, 446 | 34, 30, 29 | 29; 28 |
| `recvmmsg` and `sendmmsg`, the deletions below, and indexes by tag | 327, 398, 448 | 34, 28, 25 | 30; 27 |
| the same, profile-guided | 372, 454, 466 | 31, 26, 45 | 24; 24 |
| the same, with an allocator that never purges | 416, 458, 480 | 30, 26, 24 | 30; 25 |
| the same, with `--max-round 2ms` | 414, 454, 469 | 31, 29, 27 | 30; 27 |

- **Batching** saves at most 1 µs of 57, and about pays for the third set of [indexes by tag](indexes-by-tag.md). We had expected 5. The time
  of a datagram is in the UDP path and in waking its receiver, not in entering the kernel. It stays because it also frees each handle of a buffer.
- **A profile-guided build** is the only clear gain: 15% less processor time. It had 500,000 to 546,000 for nine seconds of its last run, and then
  two at 215,000, which we did not explain. It needs an `llvm-profdata` of the version of the compiler and a training run, so it is a recipe in the manual and not the default.
  Continuous profiles (`%c`) came out truncated; the servers must exit cleanly.
- The last two rows ran later in each round than the second, on a host that was speeding up. They are hints, and neither was adopted. An allocator
  that never purges would also keep the peak memory of a server.
- A profile of the load shows nothing above 4%: it is the first touch of the state of a handle that was last used 15 ms earlier. In an engine the
  top symbol, with 8%, is the same first touch of the determinants of a process.

Deleted, with the evidence of [rounds.md](rounds.md): the inline write with its standby thread (11% for one process, and a loss of 7 to 10% for 64), and time
slices of 200 µs (below the noise). Busy polling is off by default.

## Separate machines

`mixed`, 1 KiB, 6,400 processes, 4-core servers, 2-core worker machines, a closed loop of 10 s after 12 s. One run each, all verified.

| Servers; worker machines | Variant | Thousand calls/s | p50; p99, ms |
|---|---|---|---|
| 40; 80 | 300,000/s offered in an open loop, through a rack loss | 246 | |
| 40; 80 | one tuple shard for each server, as in all rows below | 265 | 16; 94 |
| 40; 80 | 160 operating system processes instead of 6,400 | 279 | 15; 100 |
| 64; 80 | | 300 | 14; 80 |
| 64; 80 | forwarding from 8 ms of delay, for 15 s | 305 | 17; 61 |
| 64; 80 | the same without rounds, twice | 296, 300 | 16; 71, 62 |
| 64; 160 | the hottest shard may have had another leader | 258 | 12; 116 |

No server used more than one of its four cores, and neither rounds nor the worker machines were the limit: those were our first two guesses.
With every step the median fell and the p99 did not, so the calls to the hottest key held the processes.

Each client drew its relay from the faster half of all servers, and a relay sends a batch every 2 ms. With 63 relays that is 31,000 batches a second for
the 22,000 calls of the hottest server, so forwarding saved it no packet. It had been tuned with 20 servers. All clients now rank the servers by a hash with the
leader, and choose among the first 8.

| Through a rack loss, 300,000/s offered; one run each | Carried | Lowest second before the fault; after it |
|---|---|---|
| 40 servers, 80 worker machines, any relay | 246,000 | 196,000; 167,000 |
| 64 servers, 120 worker machines, 8 relays, and the new probes of links | 279,000 | 255,000; 197,000 |

**That missed the required 300,000/s**, which [forwarding.md](forwarding.md#calls-in-flight-as-the-trigger) then reached. The second row differs from the closed loops above in machines, build and loop, so the gain of the 8 relays is argued and not
measured. The rate reached 294,000 to 316,000 in the last 12 s, after the rack loss and the repair had moved leaders. That suggests that the machine of the hottest shard
decides. In both runs the lowest second was the one in which the 320 workers restarted. Next to try: a latency histogram for each shard in the benchmark, leaders of hot shards on
the machines with the lowest delay, and more than two uncommitted entries for a shard whose round trip exceeds a round.

## What the fixes of 0.3.0 to 0.6.0 cost

`bench put-take` on one idle 32-core machine, with 9b88d96 and the later commit in turn. Every run was verified.

| Later commit | Load | 9b88d96 | Later |
|---|---|---|---|
| 3fb0444f | 6,400 processes, thousand operations/s | 310, 311, 342 | 328, 337, 338 |
| 3fb0444f | 256 processes with batches of 64, thousand operations/s | 892, 900, 928 | 903, 898, 845 |
| 3fb0444f | 1 process, median in ms | 0.918, 0.927, 0.936 | 0.981, 1.001, 0.873 |
| 29bce3df | 6,400 processes, thousand operations/s | 268, 287, 392 | 367, 356 |
| 29bce3df | 1 process, median in ms | 1.024, 0.750, 0.753 | 0.779, 0.749 |
| 2113d086 | 6,400 processes, thousand operations/s | 316, 325, 193 | 374, 381, 347 |
| 2113d086 | 1 process, median in ms | 1.174, 0.848, 0.807 | 0.979, 0.986, 0.926 |

The ranges overlap in every row but the throughput of 2113d086, where the host delayed each run of 9b88d96 more. At 3fb0444f the runs used 3.5% more processor time. The host was busy during the first runs of the second series.
