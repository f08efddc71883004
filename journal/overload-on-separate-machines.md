# The fixes of overload on separate machines

## The question

[The fixes](slow-is-not-dead.md) had run only on one machine, where 6,400 workers saturate the processors before any link. Do they hold where 0.9.0 took 122 and 159 s
with two capped servers, 58 s in a closed loop, and 21.9 s after a storm of checkpoints? The targets are a rack in 15 s, no call of a survivor over 5 s, and no eviction of a server
without a cap. The smallest cluster that showed those failures has 20 servers and 40 worker machines of 4 cores.

## The runs

`bench rack-failure --processes 6400 --tuple-bytes heavy-tailed`, with Zipf keys, under 800 agents in 20 racks. One rack stops silently, with one server and 320 workers. Three such clusters ran at a time, one
for each condition. The hosts took up to 69% of the processor time of single machines, so some servers were slow without a cap. Every run that reported was verified, and restarted no survivor.

The build is 22bc91c1. [Performance](../docs/reference/performance.md#large-tuples-beside-slow-servers) has its times. These are the phases, as the seconds until half, 90% and all of the workers had ended each.

| Run | Detection | Fences | Caught up | Evicted servers without a cap |
|---|---|---|---|---|
| Capped, seed 3 | 10.0, 10.2, 10.2 | 10.8, 11.1, 12.2 | 11.1, 11.5, 14.2 | 0 |
| Capped, seed 4 | 10.0, 10.0, 10.2 | 10.7, 11.4, 13.4 | 11.0, 11.9, 14.0 | 1 |
| Capped, seed 5 | 10.6, 10.6, 10.6 | 14.2, 15.0, 15.2 | 15.4, 16.1, 17.5 | 3 |
| Closed loop, seed 3 | 10.0, 10.0, 10.2 | 11.0, 11.1, 11.8 | 11.7, 12.1, 12.6 | 0 |
| Closed loop, seed 4 | 10.1, 10.3, 10.5 | 11.0, 11.7, 12.9 | 11.8, 12.4, 14.1 | 1 |
| Closed loop, seed 5 | 10.1, 10.3, 10.5 | 11.1, 11.4, 12.2 | 11.8, 12.2, 12.8 | 0 |
| Storm, seed 3 | 10.1, 10.3, 10.5 | 10.9, 11.1, 11.7 | 11.1, 11.6, 12.4 | 5 |
| Storm, seed 5 | 10.2, 10.3, 10.5 | 13.3, 13.7, 15.3 | 13.7, 14.8, 21.8 | 6 |

Nothing collapses, but only the closed loop meets the 15 s in every run. With caps, the longest calls were all before the fault, in the first 16 s of the measurement, while the capped servers had not yet lost their load.
Whether the other evictions were for the capped servers or for stolen processor time was not examined, nor was the slow replay of the last run.

## An earlier build

It lacked the [step-down of an evicted leader](bugs/slow-leader-keeps-its-shards.md), the repairs of downloads, and most other fixes of 0.11.0. It ran on other machines, so the gain of each change is unknown.

| Run | The last worker caught up after, s | Longest call of a survivor, s | Remark |
|---|---|---|---|
| Capped, seed 1 | 32.6 | 16.2 | The script stopped one machine 4 s late. |
| Capped, seed 2 | 13.7 | 24.3 | |
| Closed loop, seed 2 | 24.7 | 9.0 | 90% had after 11.9 s. Then the disk of another server hung for over 5 s, and a chunk shard had no majority. |

Four further runs gave no report, through errors of the script. It ended two before their verification, allowed one too short a warm-up, and started one too late.

## Bursts on one machine

`tools/testbed/bursts.py` on eaadd901: 96 processes, a release build, data on a tmpfs, and five tests at a time on 32 cores. The figures are the useful bytes over what the link carries, in three runs.

| Burst | 100 Mbit/s | 1 Gbit/s |
|---|---|---|
| `put` | 0.80, 0.84, 0.86 | 0.82, 0.85, 0.86 |
| `put_many` | 0.81, 0.80, **0.79** | 0.81, 0.83, 0.84 |
| Checkpoints | **0.78**, 0.86, 0.86 | 0.83, 0.87, 0.87 |
| `read_all` | 0.92, 0.93, 0.93 | 0.81, **0.72**, **0.71** |
| `job resume`, with the start of the workers | 0.93, 0.93, 0.93 | **0.64**, **0.64**, **0.70** |

The links carried 1.05 to 1.15 times the necessary bytes, and no server exceeded 473 MiB. Seven of the nine bursts of writes at 100 Mbit/s ended 4 to 8 leaderships, and no other burst ended any.
Eight is what one server leads, which suggests an eviction; that was not examined. With all five tests on one disk, that disk limited the writes at 1 Gbit/s to 0.43 to 0.56, and once to 0.16 with 2.7 times the bytes.
