# Past figures: one machine

These are runs of 0.1.0 and of early builds of 0.2.0. [Performance](../docs/reference/performance.md) has the current figures.

tuplelog runs with its defaults: TLS, three replicas, a sync on a majority, checkpoints and trimming.
[Benchmarks](../tools/bench/README.md) describes the workloads and the peers. Recoveries are in
[Recovery performance](figures-recovery.md).

## Against release 0.1.0

Three servers and the load share a 32-core AMD EPYC VM. The releases alternate, in three verified runs of
`tuplelog bench put-take --processes 6400 --seconds 12 --warmup-seconds 5`. The host became quieter from the first to the last.
The later sections, and so every comparison with a peer, were measured with 0.1.0.

| Build | Thousand operations/s | p99, ms |
|---|---|---|
| 0.1.0, with stored format 2 | 350, 423, 446 | 34, 30, 29 |
| 0.2.0 | 327, 398, 448 | 34, 28, 25 |
| 0.2.0, profile-guided | 372, 454, 466 | 31, 26, 45 |

A profile-guided build needs the `llvm-profdata` of the LLVM version that `rustc -vV` prints:

```sh
RUSTFLAGS="-Cprofile-generate=$PWD/target/profiles" cargo build --release
target/release/tuplelog local start --dir target/training
target/release/tuplelog bench mixed --cluster target/training/client.toml --tuple-bytes 1024 --processes 1000 --seconds 6
target/release/tuplelog local stop --dir target/training
llvm-profdata merge -o target/tuplelog.profdata target/profiles
RUSTFLAGS="-Cprofile-use=$PWD/target/tuplelog.profdata" cargo build --release
```

## Small operations

Three local servers and the load share an otherwise idle AMD EPYC VM with 32 cores, 125 GiB of memory and one virtual disk.
Tuples have 1 KiB, and every result was verified. The host has other tenants: in the runs of 30 s the VM's CPUs waited for it
for about 0.6 s per second. On a quiet host, runs of 3 s of the first row gave 371,000 to 433,000 operations/s.

| Command (`tuplelog bench ...`) | Figure | Runs | Target | Result |
|---|---|---|---|---|
| `put-take --processes 6400 --seconds 30` | operations/s | 288,000, 337,000, 262,000 | twice Valkey | missed: 1.17, 1.34 and 1.24 times |
| | p99, ms | 61, 41, 55 | half of Valkey | missed |
| `put-take --processes 1 --seconds 4` | p50, ms | 0.65, 0.67, 0.77; 0.64 in a run of 30 s | half of Valkey: 0.53 | missed |
| `mixed --processes 6400 --tuple-bytes 1024 --rate 300000 --seconds 30` | operations/s | 236,000, 240,000, 281,000 | 300,000 with p99 10 ms | missed: saturated |
| the same with `--rate 120000`, 10 s | p99, ms | 16.6, 17.0, 10.6 | 10 | missed |
| `put-take --processes 256 --batch 64 --seconds 4` | operations/s | 1,244,000, 1,138,000, 972,000 | 800,000 | met |
| the same with `--seconds 30 --retention-limit 16MiB` | operations/s | 1,092,000 | 800,000 | met |

At 6,400 processes the limit is CPU: a call costs 72 to 80 µs in the client and the servers together, of which a plain TCP echo
needs 23. Meanwhile 7 to 11 cores idle, because the kernel of these VMs queues woken threads on busy cores. One process waits for six
thread wakeups and 0.3 ms of disk. One writer (`dd bs=16M count=256 oflag=direct conv=fsync`) gets 1.4 to 1.8 GB/s from the disk.

## Peers

| `tuplelog-peers` with | Figure | tuplelog | Valkey 9.1.0 | etcd 3.4.16 |
|---|---|---|---|---|
| `--processes 6400`, 30 s, alternated | operations/s | as above | 246,000, 251,000, 210,000 | 24,700 (one run of 5 s) |
| | p99, ms | as above | 40, 55, 46 | 418 |
| `--processes 64 --tuple-bytes 1MiB --seconds 4` | operations/s | 1,460, 1,478, 1,433 | 938, 1,222, 1,340 | 303, 367, 421 |
| | p99, ms | 176, 229, 130 | 131, 83, 78 | 589, 645, 529 |

![Latency against throughput of tuplelog, Valkey and etcd](latency-throughput.svg)

Each point is one run of `tuplelog-peers --seconds 5` with 1, 16, 64, 256, 1,024 or 6,400 processes. From 64 to 1,024 processes,
tuplelog has 2.2 to 3.5 times the rate of the better peer. [latency-throughput.gnuplot](latency-throughput.gnuplot) has the figures.

## Clients

`bindings/latency/measure` has one process put an array, take it and copy it out, on the same kind of VM. The order of the
languages rotates. Each figure is the median run and the range, in ms per put and take. The target is within 10% of Rust.

| Array | Rust | C | Fortran | Python |
|---|---|---|---|---|
| 1 KiB, 8 runs of 1,000 rounds | 1.59 (1.49-1.84) | 1.56 (1.47-1.92), -2% | 1.61 (1.39-2.12), +1% | 1.76 (1.44-2.10), +10.3% |
| 4 MiB, 5 runs of 50 rounds | 42.5 (31.7-85.1) | 48.6 (37.0-49.3), +14% | 42.9 (30.3-44.6), +1% | 36.0 (31.2-37.4), -15% |

Python at 1 KiB and C at 4 MiB miss the target, both by less than the spread of the runs of Rust.

## Large values and access patterns

Three local servers and the load share an otherwise idle AMD EPYC VM with 32 cores and one virtual disk.
Every result was verified. A row with one figure was run once.

| Command (`tuplelog bench ...`) | Figure | Runs | Target | Result |
|---|---|---|---|---|
| `large-values --seconds 30 --retention-limit 32MiB` (64 processes, 1 MiB) | payload put, MB/s | 565, 685, 757 | 90% of the disk / 3: 433, 574, 683 | met against `dd`; see below |
| | bytes written per payload byte per replica | 1.02, 1.02, 1.01 | 1.15 | met |
| | p99 of small operations, ms | 16.7, 13.6, 13.4 | 15 | met in two runs of three |
| the same with `--tuple-bytes 4MiB`, beside builds | payload put, MB/s; small p99, ms | 482; 19.2 | 15 ms | missed |
| `large-values --processes 2048 --seconds 10 --retention-limit 2MiB`, beside builds | payload put, MB/s; small p99, ms | 425; 681 | 15 ms | missed |
| `bag --processes 6400 --seconds 30` | operations/s | 247,671 | 70% of `put-take` | met: 73 to 95% of its three runs, on another VM |
| the same with `--tasks 640`, 8 s | operations/s | 150,700, 154,196, 179,292; 161,122 in a run of 30 s | the same | missed: 52, 46 and 69% of `put-take` |
| `bag --tasks 160`, 640 and 6,400 processes | operations/s; µs of CPU per operation | 103,019 and 80,092; 167 and 213 | no more work with idle takers | missed |
| `hot-key --processes 6400 --seconds 30` | operations/s | 171,925, 162,640, 156,452 | 200,000 | missed |
| `lock --processes 1000 --seconds 30` | commits per handoff; handoffs/s | 1.000; 1,096 | 1, in FIFO order | met |
| `broadcast --processes 1000 --seconds 30 --warmup-seconds 8` | MB/s | 11,160 | near the replicas' combined bandwidth | met: about 28 of 32 cores are busy |
| `ocean --cycles 2`, with a blocking halo exchange | overhead | 4.6, 5.6, 4.8% | 3% | missed |

Before each run of `large-values`, 12 writers (`dd bs=8M oflag=direct,dsync` on written files) got 1,442, 1,913 and 2,277 MB/s. The
servers wrote 1,726 to 2,302 MB/s, so that figure understates the disk: on another VM six writers that sync every 4 MiB got 3,641 MB/s.

| Missed | Bottleneck |
|---|---|
| Small operations beside large values | They share one device queue with the chunk writes of three servers. The host was busiest in the run that missed. |
| p99 of `mixed` | Waits for a core. At 120,000/s the p99 of a commit is 8.7 ms, of a log write 2.7 ms, and of the generator's late start 3.9 ms. |
| Large values from 2,048 processes | The disk is too small for a steady state: one 4 MiB tuple per process is 26 GB on three replicas. `put-take --processes 2048 --tuple-bytes 4MiB --seconds 10 --retention-limit 8MiB` put 544 MB/s and wrote 1,646 MB/s, in one run with assertions on. A server peaked at 932 MiB, and a call waited up to 23 s at p99. |
| Nearly empty bag | 640 tasks keep at most 1,280 calls in flight, so batches are small and a call costs 139 µs of CPU. |
| Idle takers | Attempts per task stay at 1.1. The rest is probably the route queries and timers of each waiting process. |
| Hot key | The five network threads of the leader's server. The other two servers receive no requests. |
| Ocean | A halo exchange is one commit, which takes about 2.5 ms when 16 tiles arrive at once: two log writes in sequence and the wakeups of idle threads. The example overlaps it with computation, and blocks for 0.3 to 0.4 ms. Each assimilation takes 60 to 120 ms. |

## The unit costs of the sizing formulas (0.1.0)


| Cost | Value | Measured with |
|---|---|---|
| CPU per call, three replicas together | 42 µs with a connection per process, 8 µs in batches of 64 | `bench put-take`, 3 servers |
| CPU per TLS handshake, both ends together | 1 ms | sequential connections on loopback |
| Memory per tuple per replica, live or retained | 100 bytes, plus 10 for each shape of template in use | `bench capacity`, `measure_tuple_state` |
| Memory per connection, both ends together | 9 KB, without the kernel's buffers | 5,000 idle connections |
| Memory per process on a control replica | 860 bytes while live, 210 once finished | 64,000 and 100,000 processes |
| Synced writes of one disk | 1.6 GB/s | `bench mixed` |
| Replay by one process | see [recovery performance](figures-recovery.md) | `bench worker-kill` |

## Three releases

[The comparison](../docs/reference/performance.md#against-earlier-releases) of 0.9.0 with 0.7.0 and 0.1.0 also ran these:

```sh
tuplelog bench put-take --processes 64 --tuple-bytes 1MiB --retention-limit 16MiB --seconds 4 --data-dir /dev/shm
tuplelog bench put-take --processes 64 --tuple-bytes 8KiB --rate 8000 --seconds 5
tuplelog bench checkpoint-storm --processes 640 --rate 30000 --tuple-bytes heavy-tailed --storm-processes 16 --checkpoint-bytes 100MB --fault-second 3 --seconds 10 --data-dir /dev/shm
```

In `mixed --processes 6400`, small calls of 0.9.0 had a p99 of 78, 114 and 78 ms. `ensemble --checkpoint-bytes 100MB --processes 24 --standby --start-seconds 15 --spares=4` printed neither a report nor an error
in three runs. Their timeout of 110 s was too short: on a busy machine, 0.12.0 ended after 117 s, and had lost 5.1 s.
