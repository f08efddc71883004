# Baseline

The tag `baseline` is commit `5176353577a68e795b4094ee4772a150433a0e6f`: the first commit at which the
demo, the scenario tests of R1-R16 and the recovery tests on real processes all pass (397 tests).

Machine: an otherwise idle 32-core AMD EPYC VM with one virtual disk. Three servers and the load share
it. Release build, default settings, three runs each, every result verified.

| Command (`tuplelog bench ...`) | Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `put-take --processes 6400 --seconds 12 --warmup-seconds 5` | operations/s | 351,041 | 317,937 | 283,804 |
| | p50 / p99, ms | 17.1 / 41.2 | 19.0 / 44.7 | 21.6 / 47.1 |
| `mixed --processes 640 --seconds 8` | operations/s | 75,352 | 70,079 | 71,020 |
| | payload, MB/s | 1,263 | 1,176 | 1,195 |
| | p50 / p99, ms | 7.1 / 43.1 | 8.4 / 22.0 | 8.2 / 22.5 |
| `rack-failure --processes 192 --seconds 8` | slowest of 64 recoveries, s (lease 10 s) | 11.40 | 11.35 | 11.19 |
| | survivor throughput ratio | 1.00 | 1.00 | 0.99 |
| | longest survivor stall, s | 0.95 | 0.89 | 0.81 |
| `put-take --processes 256 --batch 64 --seconds 5` | operations/s | 1,094,912 | 1,084,467 | 1,160,192 |
| `put-take --processes 1 --seconds 2 --warmup-seconds 1` | p50, ms | 0.64 | 0.81 | 0.68 |

The host was busier in runs 2 and 3 (the VM's CPUs waited 2, 32 and 41 s for it), which is most of the
spread in the first row.

At 6,400 processes an operation costs about 37 µs of CPU in the load generator and 42 µs in the three
servers together. In batches the same operation costs 3 and 8 µs. So the first row is bound by the
cost of a message, not by consensus or storage. `mixed` and the batches write 1.5 to 2.1 GB/s, which
is the limit of the disk.

## Against b679fac

A first comparison with 30 s runs was lost: the filter that shortened the reports had a syntax error and had not been tried.
The curve of latency against throughput was lost with it. This one is shorter. The commits alternated on a busy host (the
CPUs waited 45, 17 and 97 s for it in the runs of `baseline`, and 48, 127 and 83 s in the others). Every run was verified.

| Command | Figure | `baseline` | b679fac |
|---|---|---|---|
| `put-take --processes 6400 --seconds 8` | thousand operations/s | 257, 299, 249 | 259, 299, 260 |
| | p99, ms | 48, 49, 60 | 54, 48, 57 |
| `put-take --processes 1 --seconds 2` | p50, ms | 0.77, 0.84, 0.84 | 0.74, 0.73, 0.77 |
| `mixed --processes 640 --seconds 4` | thousand operations/s | 72, 70, 65 | 70, 49, 60 |
| `put-take --processes 256 --batch 64 --seconds 3` | thousand operations/s | 1,206, 1,210, 1,106 | 1,171, 799, 1,133 |
| `rack-failure --processes 192 --seconds 8` | slowest recovery, s | 11.35, 11.33, 11.49 | 11.27, 11.17, 11.15 |
| | longest stall, s | 0.94, 0.97, 0.73 | 0.74, 0.89, 0.75 |

Only the lone call and the recovery time improved, by a little. `mixed` was lower in all three pairs, by 3, 30 and 7%. The
30% coincides with the longest wait for the host; the rest may be the price of the limit on chunk I/O, which was not isolated.

## Against 7e348c2

Alternated on one VM, whose CPUs waited about 0.3 to 0.6 s per second for the host; every run verified. Both commits ran 16 generators.

| Command | Figure | `baseline` | 7e348c2 |
|---|---|---|---|
| `put-take --processes 6400 --seconds 30` | thousand operations/s | 348, 322, 277 | 288, 337, 262 |
| | p99, ms | 42, 47, 71 | 61, 41, 55 |
| | µs of CPU per operation | 74, 76, 80 | 72, 74, 80 |
| `put-take --processes 1 --seconds 4` | p50, ms | 0.71, 0.82, 0.78 | 0.65, 0.67, 0.77 |
| `mixed --processes 640 --seconds 6` | thousand operations/s | 80, 63, 58 | 79, 73, 59 |
| | p99, ms | 39, 25, 29 | 19, 21, 28 |
| `put-take --processes 256 --batch 64 --seconds 4` | thousand operations/s | 1,136, 1,016, 951 | 1,244, 1,138, 972 |
| `rack-failure --processes 192 --seconds 8` | slowest recovery, s | 11.44, 11.48, 11.12 | 11.14, 11.18, 11.17 |
| | longest stall, s | 0.86, 0.98, 0.93 | 0.64, 0.65, 0.64 |

The first row shows no gain: the 9% that wakeup moderation gave in runs of 3 s on a quiet host is not visible here. Either
the host hides it, or later changes spent it (the timer of each call, admission by proposals in flight, segment turnover);
we did not isolate them. `hot-key` fell from 188,000 in one run of 4 s to 156,000-172,000 in these, with the same doubt.
