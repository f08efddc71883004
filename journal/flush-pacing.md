# Pacing flushes by the latency of calls

## The problem

Checkpoint admission limited the bytes in flight, and doubled that limit after 30 s of backlog whatever it did to calls. A storm of
6.4 GB kept 65 to 72% of the throughput in its worst second. It knew no deadlines, and could not see whether an upload progressed.

## Design

| Choice | Alternative (argued, not built) | Why |
|---|---|---|
| A permit for each chunk | A turn for each flush, with a rate that the client keeps | One mechanism gives the pacing, preemption by deadline, the progress of a suspension, and the state of a new leader. It costs 850 requests/s for 6,400 x 100 MB. |
| The latency from proposal to commit on tuple shards | The latency that clients see | Tuple shards already sampled it. It misses queues before the server. |
| A baseline that rises only near the floor of the rate | A windowed minimum | Under continuous flushes a minimum would include their own delay, and ratchet up. |
| Three priorities | Deadlines alone | With holders, a round of large flushes is normally late, and that must not cost calls anything. |

Without agents, the wait for a permit counts toward the next due time. A long wait then shortens the interval, which lengthens the
wait. A checkpoint may now be due while a flush waits, so that the flush at least takes a recent one. This was not measured.

## Storms

`checkpoint-storm --processes 6400 --rate 120000`, 3 servers on one VM with 32 cores, 34 to 36 s measured. Old and new alternate, and
each cell is one run. No storm was durable within its run. The figure is the worst second.

| Storm | Old admission | First pacer | Old admission, second VM | Second pacer |
|---|---|---|---|---|
| 6,400 x 1 MiB | 55% | void: the host was contended | 96% | 95% |
| the same at 60,000/s | 94% | 32% | | |
| 64 x 100 MB | 86% | 57% | 96% | 94% |
| 64 x 100 MB on agents | | | 79% | 99% |

The last row says nothing about pacing: other changes to peer checkpoints lie between the two commits, and no flush was due in the new run.

Both pacers reached 350 to 400 MB/s within 4 s, at a latency of 3 to 4 ms against 2. The old admission wrote about half as much.
After about 4 GB of checkpoints, every run met a sudden slowdown. My first guesses were discards and the cleaner, but the device showed
neither at that moment. `dd` alone has the same step: 0.7 to 2.3 GB/s for the first 13 GB, and then 290 to 420 MB/s. The tuple logs of
this workload write 300 MB/s, so this disk cannot meet the deadlines of the storm and carry the calls.

**What failed.** The first pacer stopped pacing a flush that was 10 s overdue. On a saturated disk that flushed no faster (11 MB/s), and
calls took 300 ms. A coupled job of 120 x 100 MB on five disks capped at 60 MB/s had steps of 483 ms instead of 225, probably for the same reason.
Overdue flushes now only have a looser target. With that and changes to peer checkpoints, one run of that job had steps of 295 ms,
and a median call of 20 ms instead of 130. The share of each change is unknown.

The second pacer also remembers the rate that saturated the disks, since a throttle gives no warning. In the model of the unit tests, it
uses 89% of a throttled disk at a mean latency of 6.8 ms, against 4 when idle. The two changes were not measured apart. After the
slowdown, it stayed at 61 MB/s with overdue flushes and idle latencies, so overdue flushes now probe four times as fast: 9.4 ms instead of 7.7 in the model.

The price of the higher rate is the tail. The p99 of the storm was about 200 ms against 60, presumably from the second in which the disk slowed with 24 MiB in flight.

The model found one more fault. With the baseline learned only at the floor itself, the rate left the floor by a few percent, the baseline
stopped rising, and the rate stayed there. It is now learned up to twice the floor.

## Disk space

The first three were found by reading; their tests were written with the fixes, and not run on the old code.

| Fault | Change |
|---|---|
| Two thirds of the free space is more than a small quota admits before `Depleted`, so a flush could start and never end. | Servers report the room itself. |
| Producers left the same room whatever the size of checkpoints. | The reserve includes the largest. A checkpoint of 64 MiB now drains a quota of 256 MiB. |
| A blocked consumer makes puts overdue and awaited, and those share the room of its own flush. | At `Exhausted` it waits for its chunks. A further level of pressure for checkpoints alone would have deadlocked pipelines whose large checkpoint frees nothing. |
| Small checkpoints were never refused, and a first one frees nothing. | One that grows the store by over 8 KiB needs a permit. About 900 of 64 KiB stopped at 248 of 256 MiB, and the tuples then drained. |
| That test found that a process with a deadline failed when a permit took a quarter of it: its health check was not a control request. | It sends `Describe`. |

Refused puts are repeated at random, so one of 300 producers can wait for minutes on a loaded machine. That is not fixed.
