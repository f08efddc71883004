# Past figures: separate machines

These are runs of 0.1.0 and of early builds of 0.2.0. [Performance](../docs/reference/performance.md) has the current figures.

[Benchmarks](../tools/bench/README.md) describes the workloads and their checks. Every setting is the default:
TLS, 3 replicas, syncs, a 10 s lease, and two tuple and two chunk shards per server. Sections marked 0.1.0
were measured with that release, which had no datagrams and no peer checkpoints.

## Set-up and its limits

| Machines | Size |
|---|---|
| servers | 20 virtual machines, each in a rack of its own: 8 cores (AMD EPYC), 32 GiB, 24 GB of free disk at about 200 MB/s |
| workers, 100-machine runs | 80 with 2 cores and 80 processes each |
| workers, full size | 800 with 1 core and 8 processes each; `--slots 9`, so that a new job fits after the loss of a rack |
| driver | one with 4 cores; 8 at full size |

The round trip is 2 to 3 ms. Each machine's traffic passes through a single-threaded tunnel that carries
45,000 to 85,000 packets per second, and a call takes about three. **The tunnels of the
servers limit every rate below**; a saturated server's process uses about one of its cores. In
`mixed`, one server has the hottest key, which gets 7.5% of the calls. Processors differ by up to a
factor of 2 between machines. No figure here says what real network cards would carry.

## A coupled ensemble loses a rack

```sh
tuplelog bench ensemble --cluster client.toml --processes 120 --checkpoint-bytes 100MB \
    --seconds 86 --rack r0 --fault-second 43
```

There are 5 racks with one 4-core server each, whose disk is capped at 60 MB/s. A worker machine has 2 cores, 8 GB, 8
processes and 2 spare slots. It sent about 80 MB/s, so one round of its checkpoints took 10 s, and `status` said before
nearly every run that a second crash could miss the [recovery deadline](../docs/concepts/recovery.md#the-recovery-deadline). A step has 200 ms of
computation, and takes 205 ms without checkpoints. Each figure is one run, with its own fault time. Every run that finished was verified.

| 120 processes of 100 MB | Step before the fault, ms | Last process caught up, s | The ensemble lost, s |
|---|---|---|---|
| a rack | 243, 261, 253 | 24.8, 25.5, 29.4 | 26.2, 24.2, 31.7 |
| with [`--standby`](#standbys-and-short-outages-010) | 252, 249, 245 | 21.1, 25.7, 23.2 | 22.8, 27.0, 24.4 |
| and another machine 14 s later; 3 spare slots | 242, 257, 294 | 54.3, 52.7, 47.1 | 54.8, 52.8, 45.6 |
| `--second-crash restore` | 229 | 33.2 | 34.0 |
| `--second-crash frontier` | 271, 284 | **64.8**, 56.7; **a third had not finished after 74 s** | 64.2, 54.9 |

- Times count from the first fault. The two longest recoveries began within a minute of the start of the job, while every buffer was still new.
- Checkpoints cost 12 to 43% here. Filling a new buffer takes these machines five times as long as a reused one, and a worker needs a new buffer whenever its
  last checkpoint is still being sent.
- A replay budget of 15 s gains nothing on this link: 290 ms, and 27.7 s lost with `--standby`.
- The memory in use on a worker machine peaked at 5.1 GB before the fault, and at 5.5 GB after it.

| 6,400 processes, 80 machines, 20 servers of 4 cores | Step before the fault, ms | Last process caught up, s | The ensemble lost, s |
|---|---|---|---|
| `--checkpoint-bytes 0 --no-fault` | 217 | | |
| `--checkpoint-bytes 5MB --standby` | 236, 226 | 14.2, 20.8 | 16.9, 24.2 |

With the previous release, 160 processes of 1 MB lost 12.6 to 13.0 s, and 2.7 to 3.2 s with `--standby`. A rack that was cut off for 0.5, 5 and
8 s cost them 1.4, 7.2 and 8.3 to 10.3 s, and no restart.

## Throughput and the number of servers (0.1.0)

```sh
tuplelog bench put-take --cluster client.toml --processes 6400 --generators 160 --on-agents \
    --seconds 12 --warmup-seconds 4
```

Tuples of 1 KiB, a closed loop, 80 worker machines, and three rounds over the four sizes. All verified.

| Servers | Operations/s | Worst run, per server | p99, worst run |
|---|---|---|---|
| 3 | 58,700; 63,700; 64,000 | 19,600 | 193 ms |
| 6 | 119,800; 105,600; 112,500 | 17,600 | 113 ms |
| 12 | 211,400; 226,900; 240,800 | 17,600 | 67 ms |
| 20 | 301,000; 314,500; 319,500 | 15,100 | 42 ms |

With 20 servers, each machine used about 3 cores (tunnel included), 1.1 GB of memory and 27 to 53 MB/s
of disk writes. In single runs on 20 servers, a full `bag` gave 230,000 operations/s, and one with 200
tasks for 6,400 takers 27,000.

## Zipf keys

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --rate 300000 \
    --seconds 70 --fault-second 25 --rack r0
```

There are 20 racks, 64 servers of 4 cores with `--tuple-shards 64`, and 120 worker machines of 2 cores. Tuples have 1 KiB and checkpoints 64 KiB, and
there is no computation. One verified run carried 279,000 of the 300,000 operations/s offered: 255,000 to 291,000 in each second before the fault, and 197,000 in the
worst one after it. The 320 lost workers caught up in 12.7 s. No survivor was restarted; they kept 98% of their throughput, and their longest call took 1.1 s.

A process makes one call at a time, so this rate needs a mean latency of 21 ms. The server with the hottest key gets most of its calls in batches
[through other servers](../docs/internals/flow-control.md#forwarding).

## 1 TB live

```sh
tuplelog bench rack-failure --cluster client.toml --processes 1100 --tuple-bytes heavy-tailed \
    --backlog-tuples 62000000 --rate 10000 --seconds 200 --warmup-seconds 20 --fault-second 20 --rack r0
```

One run with default settings on 200 servers and 55 worker machines, all of 2 cores, in 20 racks. Checkpoints have 64 KiB, and there is no computation.
Each of the 62.7 million tuples was taken once and verified.

| Phase | Result |
|---|---|
| Fill | 1,018 GB in about 200 s; the disks of 25.7 GB then held 13.4 to 19.1 GB |
| A rack with 10 servers and 60 workers stops | all caught up in about 12 s (16.2 s from the announced time, which the fault missed by about 4 s); survivors kept their rate |
| Repair under load | 158 GB copied; fully replicated about 77 s after the fault, the repair delay included |
| SIGKILL of all 190 servers, restarted 4 s later | the longest call took 13 s |
| Taking every tuple | about 170 s |

**100 workers of machines without a fault were restarted.** `status` blamed one such machine while the tuples were being taken. Up to 5 servers at a time lost their
leaderships as `slow`.

## Rack failure on 100 machines (0.1.0)

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --tuple-bytes heavy-tailed \
    --rate 40000 --seconds 40 --warmup-seconds 10 --rack r0 --history-dir DIR
tuplelog check DIR --clock-uncertainty 250ms
```

The mean tuple is 16 KiB, checkpoints are 64 KiB, and the rate is 80% of the 50,000 operations/s that a
closed loop carried. At the announced time the rack (one server and 320 workers) stopped sending packets
and was killed. Every run was verified, restarted no survivor, and had no violation in its 2.0 million
calls.

| | Run 1 | Run 2 | Run 3 | Run 4 | Target |
|---|---|---|---|---|---|
| the rack had the hottest key | no | no | yes | yes | |
| last worker caught up | 11.7 s | 12.2 s | 11.2 s | 11.8 s | 15 s, met |
| oldest checkpoint | 19 s | 16 s | 15 s | 14 s | |
| replayed in all | 347 MB | 373 MB | 458 MB | 283 MB | |
| survivors' throughput, next 10 s | 99% | 99% | 99% | 100% | 90%, met |
| longest call of a survivor | 1.1 s | 1.6 s | 1.9 s | 1.8 s | 1.5 s, **missed** |

The timings of a fifth run were not kept; its history had no violation.

The election takes 0.7 to 1.0 s. By then most workers wait for the hottest shard, and their calls take
another 0.3 to 0.5 s to pass the tunnel of its new leader. In run 4, one call exceeded 1.5 s in this way.
In run 3, three did, all fetches of large values: two from busy live servers, and one that tried the
dead server first. Run 2 was not examined.

## Full size: 800 worker machines (0.1.0)

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --tuple-bytes 1024 \
    --rate RATE --seconds 50 --warmup-seconds 25 --rack r0 --history-dir DIR
tuplelog bench checkpoint-storm --cluster client.toml --processes 6400 --generators 6400 --on-agents \
    --rate RATE --checkpoint-bytes 1MB --seconds 80 --warmup-seconds 15 --history-dir DIR2
tuplelog check DIR --clock-uncertainty 250ms    # and DIR2
```

One run at each rate, each on a new cluster: two jobs in this order, with Zipf keys. Tuples are 1 KiB
instead of 16 KiB, to fit the disks and tunnels. The rack (one server, 40 machines and 320 workers)
stayed down for the second job. The clocks of the machines were within 205 ms of each other.

| Offered operations/s | 300,000 | 130,000 | Target |
|---|---|---|---|
| carried before the failure | **162,000** | all | 300,000, missed |
| **Rack failure** | | | |
| last worker caught up | 12.3 s | 11.7 s | 15 s |
| oldest checkpoint; replayed in all | 59 s; 260 MB | 59 s; 196 MB | |
| survivors restarted | 0 | 0 | 0 |
| survivors' throughput: next 10 s; to the end | **59%**; 81% | 95%; 96% | 90% |
| longest call of a survivor | **3.2 s** | 1.4 s | 1.5 s |
| history: calls; compared with their replay | 11.1 million; 381,000 | 9.7 million; 288,000 | |
| violations | none | none | none |
| **6,400 checkpoints of 1 MB at once** | | | |
| all committed after | 45 s | 52 s | |
| throughput of the worst second | **17%** | **83%** | 90% |
| history: calls; violations | 13.0 million; none | 12.3 million; none | none |
| **Each server, before the failure** | | | |
| cores of the process; of the machine | 0.9-1.2; 3.0-4.2 | 0.8-1.3; 2.7-4.7 | |
| packets/s; disk writes | 25,000-44,000; 17-44 MB/s | 21,000-48,000; 13-34 MB/s | |
| memory, and its peak in the storm | 0.7 GB; 1.1 GB | 0.7 GB; 1.1 GB | |

- At 300,000 offered, the tunnel threads of all servers were 57% to 78% busy, and the network took two
  to three times the processor time of the server process. No single server was saturated.
- Under overload the rate is not level. It fell to half or less for one to four seconds three times
  without a fault, and for six of the 10 s after the failure. The cause is not known.
- At 130,000 both jobs were still working off a backlog from their warm-up, with an open-loop p99 of
  about 3 s. That inflates the rate before the storm, whose worst second had 90% of the offered rate, and
  makes the p99 of the storm (2.4 s, against 3.3 s before it) meaningless.
- The storm outlasted the 40 s of load that followed its start, so its last checkpoints met little
  traffic.

## Soak

```sh
tuplelog bench soak --servers 4 --processes 128 --tuple-bytes heavy-tailed --rate 6000 \
    --checkpoint-bytes 1MiB --seconds 1800 --standby --server-argument=--disk-quota=4GB
```

One run of a local cluster on one 8-core machine: 30 minutes, 44 failures, 516 recoveries and 3.6
million verified tuples, whose replicas are about 11 times the total quota.

| Sum over the servers | Peak | Second half over first |
|---|---|---|
| disk | 6.7 GB | 1.02 |
| memory | 2.7 GB | 0.97 |
| descriptors | 1,468 | 1.00 |

Live tuples, retained tuples and checkpoints peaked at 0.97 GB before replication, so the peak of the
disk is 2.3 times their three replicas.

## Standbys and short outages (0.1.0)


`bench ensemble --processes 160 --compute-milliseconds 200 --checkpoint-bytes 1MB --standby`, on 5 servers and 20 two-core machines in
5 racks:

| One rack is silent for | The ensemble loses | Restarts |
|---|---|---|
| 1.5 s | 2.2 s | none |
| 3 s | 2.6 s | the 32 processes of that rack |
| the rest of the run (three runs) | 2.7 to 3.2 s | the same |
