# Recovery on one machine, with peer checkpoints and standbys

## Problem and method

With 10 MB per process and 320 processes per server, 77f61fe recovered a rack in 74, 75 and 75 s. Those runs were
made earlier, and did not alternate with these. These measure [peer checkpoints](peer-checkpoints.md) and
[standbys](standbys.md) with the same workload.

A release build of 94bb3fb ran alone on an AMD EPYC VM with 32 cores, 125 GiB of memory and 79 GiB of free disk. Its host
had other tenants. Every run is listed, in the order in which it ran. Memory and disk are the largest decrease of what
`free` and `df` reported as available, sampled every 3 s.

## Cost of checkpoints

`bench ensemble --no-fault --processes 24 --seconds 45`. Both runs were verified.

| `--checkpoint-bytes` | Step, ms | Median call, ms | p99, ms | Longest, ms | Memory, GiB |
|---|---|---|---|---|---|
| 0 | 205.1 | 3.2 | 9.5 | 13.7 | under 1 |
| 100MB | 215.0 | 3.3 | 90.0 | 553.5 | 13 |

The cost is 4.8%, against a goal of 2%, from one pair of runs. The median call is almost unchanged, so the cost lies in a few
long steps. They were not profiled.

## Rack failure

`bench rack-failure --processes 960 --servers 3 --compute-milliseconds 200 --checkpoint-bytes 10MB --seconds 150`.
Every run was verified, killed 320 workers, recovered under load and restarted no survivor.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `--fault-second` | 67 | 67 | 78 | 78 | 89 | 89 |
| `--standby` | no | yes | no | yes | no | yes |
| Recovery, s | 21.37 | 15.11 | 28.64 | 11.42 | 27.59 | 10.85 |
| Without recomputation, s | 16.73 | 2.89 | 12.17 | 2.61 | 12.31 | 2.70 |
| Last process start, s | 11.12 | 1.50 | 10.99 | 1.39 | 11.03 | 1.44 |
| Last replay start, s | 12.13 | 1.99 | 11.47 | 1.83 | 11.48 | 1.94 |
| Oldest checkpoint, s | 6.43 | 13.09 | 18.17 | 9.65 | 16.00 | 9.30 |
| Survivors' throughput, next 10 s | 1.252 | 0.986 | 1.041 | 0.994 | 1.014 | 0.996 |
| The same, to the end | 1.224 | 1.012 | 1.021 | 1.003 | 1.006 | 1.003 |
| Longest stall of a survivor, s | 1.08 | 1.01 | 0.92 | 0.79 | 1.37 | 1.01 |
| Operations/s | 9,732 | 10,711 | 10,145 | 10,494 | 9,796 | 10,101 |
| p99, ms | 97.5 | 37.9 | 35.4 | 35.5 | 33.2 | 37.9 |
| Memory, GiB | 92 | 72 | 72 | 71 | 85 | 69 |
| Disk, GiB | 50 | 44 | 47 | 44 | 45 | 45 |
| Whole command, s | 201 | 195 | 183 | 197 | 199 | 182 |

All are within the required 60 s. The worst runs miss the goals of 25 s by default (28.6 s) and 15 s with standbys (15.1 s).

Except in run 1, recovery is the last replay start plus the age of the oldest checkpoint, to within about 1 s. Download and
open add only 0.5 s, so what remains to gain is in the checkpoint period. Standbys by themselves start the replay 9.5 to
10.1 s sooner. The rest of the difference within a pair comes from the checkpoints' ages: periods follow the wall clock,
so equal fault seconds do not give equal ages. With the 18 s of run 3, standbys would need about 20 s.

Run 1 was slow before the fault, and spent 4.6 s more outside recomputation than run 3. The cause is unknown. The VM's CPUs waited 87 s
in total for the host during the ensembles and runs 1 and 2, against 17 s during runs 3 and 4.

## Checkpoint storm on agents: no result

`bench checkpoint-storm --on-agents --processes 6400 --checkpoint-bytes 1MiB --warmup-seconds 4 --fault-second 3 --seconds 36`

| `--rate` | Failed after, s | Memory by then, GiB |
|---|---|---|
| 120000 | 36 | 92 |
| 60000 | 46 | 103 |

Both ended with a panic, `OS can't spawn worker thread: Resource temporarily unavailable (os error 11)`, and the shell could
not fork either. Which limit they reached was not recorded. A VM of this size ran 6,400 workers under 800 agents before. Each
worker now has a [shim](worker-shim.md) and each agent a checkpoint store, which is the likely cause; their threads were not counted.
`rack-failure --processes 6400` starts as many workers, and was not repeated.
