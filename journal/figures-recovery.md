# Past figures: recovery on one machine

These are runs of 0.1.0 and of early builds of 0.2.0. [Performance](../docs/reference/performance.md) has the current figures.

Servers, agents and workers share one AMD EPYC VM with 32 cores, 125 GB of memory, and one virtual
disk with about 30 GB free (85 GB for the first two sections). Tuples and checkpoints are scaled down to that disk,
as the commands show.
Runs marked *busy* shared the machine with builds, at a load average of 55 or more. No run returned a
wrong result. [Benchmarks](../tools/bench/README.md) defines the figures, and commands start with `tuplelog bench`.

## Rack failure with 10 MB of state

```sh
tuplelog bench rack-failure --processes 960 --servers 3 --compute-milliseconds 200 \
    --checkpoint-bytes 10MB --seconds 150 --fault-second 67    # and 78, and 89
```

One server, the control leader, and 320 workers stop silently. Each cell lists the three runs in that order.
No survivor was restarted.

| Figure | Default | With `--standby` |
|---|---|---|
| Recovery, s | 21.4, **28.6**, 27.6 | **15.1**, 11.4, 10.9 |
| Without recomputation, s | 16.7, 12.2, 12.3 | 2.9, 2.6, 2.7 |
| Until the last replay starts, s | 12.1, 11.5, 11.5 | 2.0, 1.8, 1.9 |
| Oldest checkpoint, s | 6.4, 18.2, 16.0 | 13.1, 9.6, 9.3 |
| Survivors' throughput | 125%, 104%, 101% | 99%, 99%, 100% |
| Longest stall of a survivor, s | 1.1, 0.9, 1.4 | 1.0, 0.8, 1.0 |

Recovery grows with the age of the checkpoint, and the runs with standbys happened to restore younger ones than the
two slowest without. The first default run was already slow before the fault, for an unknown reason; hence its 125%.
A run used up to 92 GiB of memory and 50 GiB of disk.

## Cost of checkpoints

One run each. The computation of a step is a sleep of 200 ms.

| `ensemble --no-fault --processes 24 --seconds 45` with | Step | Calls: median, p99 and longest |
|---|---|---|
| `--checkpoint-bytes 0` | 205.1 ms | 3.2, 9.5 and 14 ms |
| `--checkpoint-bytes 100MB` | 215.0 ms, 4.8% longer | 3.3, 90 and 553 ms |

## Rack failure and restart

Measured with release 0.1.0: 6,400 worker processes, 800 agents and 20 servers in 20 racks, with 1 KiB tuples at Zipf keys. The
servers have 14 cores, and the agents and workers 18. One server, the control leader, and 320 workers
stop silently. Checkpoints are 64 KiB. No survivor was restarted in any run.

One run of the present release, of the second row on a contended host, took 34.0 s and restarted no survivor.

**This machine carries 120,000 of the 300,000 operations/s offered to 6,400 separate processes**, with
nearly all cores busy (one run of `worker-kill --processes 6400 --servers 20 --rate 300000 --warmup-seconds 18 --seconds 10`).
The first row offers 80% of that. Each figure is the worst of three runs.

| `rack-failure --processes 6400 --servers 20` with | Recovery | Without recomputation | Survivors' throughput | Longest stall | Oldest checkpoint | Replayed |
|---|---|---|---|---|---|---|
| `--rate 95000 --warmup-seconds 24 --seconds 40` | 15.4 s | 15.4 s; the others 13.7 and 13.9 s | 97%; 96% to the end | 1.46 s | 52 s | 142 MB |
| `--rate 75000 --warmup-seconds 20 --seconds 32` | 14.4 s | 14.4 s | 99% | 1.24 s | 44 s | 80 MB |
| `--compute-milliseconds 2000 --warmup-seconds 2 --seconds 90`, worst of three runs, two busy | 41.6 s | 13.7 s | 98%; 99% to the end, repair included | 1.2 s | 30 s | 4.1 MB |

The lease ends 10.8 s after the fault, because it starts again when the control shard has a new leader.
A new worker then needs 20 to 45 ms of processor time to start, open 20 connections, fence 80 shards and
replay. The rest is its wait for a core that it shares with 355 other workers: a median of 0.7 s at
64,000/s, 2.0 s at 90,000/s and 4.9 s at 119,000/s. In the run of 15.4 s, the VM's CPUs also waited for its host. Another load on the machine lengthens that wait, and the stall: a busy run
with 16 cores for the workers took 22.7 s at 64,000/s, and stalled for 1.8 s.

| `restart --processes 6400 --servers 20 --seconds 4 --rate 48000` | Worst of three runs |
|---|---|
| From starting the nodes until every worker has completed a new operation | 30.2 s, busy; 18.3 s on an idle machine |

Its checkpoints are 4 KiB and at most 23 s old, and it replays up to 325 MB.

## One worker

Checkpoints are 4 KiB and 4 s old. The runs with 1 KiB were busy.

| `worker-kill --seconds 4` with | Figure | Worst run |
|---|---|---|
| the defaults (1 KiB), three runs | replay starts after | 34 ms |
| | replay of 1 to 2 MB | 568,000 calls/s |
| `--tuple-bytes 1MiB --keys 16 --processes 1 --rate 300`, three runs | replay starts after | 21 ms |
| | replay of 839 MB | 1.24 GB/s; 0.84 on a busy machine |

With 6,400 workers and the machine saturated, one run started its replay after 434 ms.
The one thread of the worker limits the replay of large values. Checksums, decryption, copies and the
benchmark's own verification each take about a fifth of it.

## Checkpoint storm

6,400 logical processes in 16 generators, and 3 servers, without agents. Each row has three runs.

| `checkpoint-storm --processes 6400 --rate 120000 --warmup-seconds 4 --fault-second 3 --seconds 24` with | Worst second | p99 in ms: steady; in the storm |
|---|---|---|
| 6,400 × 1 MiB | 96, 98, 98% | 13 to 15; 64, 69, 124 |
| `--storm-processes 64 --checkpoint-bytes 100MB` | 97, 98, 97% | 12 to 13; 60, 52, 63 |

One run of each row was durable after 18 to 19 s, and the others not within 21 s: the one virtual disk also writes 300 MB/s for the
calls. So without agents a crash during a storm can replay for longer than the replay budget.

This machine cannot start 6,400 workers under agents. On [100 machines](figures-separate-machines.md), one verified run of 6,400 × 1 MiB
with `--on-agents` kept 99% in its worst second, and all were on a holder after 11 s.

## Churn

`churn --seconds 60 --processes 512`, one busy run with one failover of the control leader: 103,125
processes finished, and no session row remained. The log caches hide what a
finished name costs a running server. Measured on the control state alone it is 210 bytes.

## Control shard

`control --processes 64000 --seconds 30`: 8,000 simulated agents on 5 servers. Worst of three busy runs.

| Figure | Result |
|---|---|
| False expiries, through the silent loss of the leader | 0 |
| From submitting the job until all 64,000 are open | 1.3 s |
| Until the processes of an agent lost with the leader are open again | 10.9 s |
| Checkpoint commits | 2,127/s; the longest took 1.4 s |
| CPU and memory of the five servers together | 4.2 cores, 750 MB |
