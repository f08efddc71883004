# One scheduler for bulk transfers

This supersedes the mechanisms of `flush-pacing.md` and `bulk-window.md`. Their measurements of devices still hold.

## The problem

Three controllers shared two devices.

| Controller | Signal | Fault |
|---|---|---|
| The flush pacer, at the control leader | mean commit latency of all servers, twice a second | Urgent flushes bypassed it, and disk pressure made every flush urgent. It cost one request for each chunk. |
| The bulk window, at each disk | each small commit | It regulated the same latency to another target. It had no signal once tuple frames exceeded 128 KiB, which is when a disk is busiest. |
| The transfer pacer, at each agent | queueing delay of TCP | Its floor was a byte rate: 200 MB/s for 8 x 100 MB. That is above a link of 1 Gbit/s, so the feedback was off. |

## Design

`tuplelog-bulk` has a controller, which turns latencies into a share, and a scheduler, which turns a share into a window.

| Choice | Alternative (argued, not built, unless it has figures) | Why |
|---|---|---|
| A window, with pauses below one piece, as in Swift | A byte rate | A window is clocked by the device, so its floor can never exceed the device. A window alone keeps the device always busy, which is too much for a disk on which one piece takes longer than the target. |
| The integral of `1 - latency / target` over time | A step for each sample, as the bulk window had | Steps settle at the median, which ignores bulk traffic that is active less than half of the time. They also give a 30 ms commit the weight of a 1 ms one. |
| A target of four times the lowest recent latency, if that is higher | A learned baseline of the mean | The baseline needed five constants and idle intervals. A single fast commit gets through any load. |
| The duration of local commits | The time from proposal to commit | Every replica has it, leader or not, and it needs no message. It misses the link of a server. |
| A higher floor for a piece that is due | Three priorities with three targets | It is the only distinction left. A flush that nothing waits for has a deadline of a day. |
| Flush chunks wait at the chunk leader | They wait at the disk, like all else | A log is written in order, so a paused frame would delay the large puts behind it. |
| One admission for each flush | A permit for each chunk, from each server | Without any, 6,400 flushes would put 25 GB of chunks into the memory of the servers. The admission was needed for disk space anyway. |

A process that waits for its checkpoint no longer overtakes flushes that are overdue. That is the price of having only deadlines.

The price of one target is paid on disks whose every commit is slow. In the model of a throttled disk of 60 MB/s, calls of 0.5 ms take 3 ms
beside a flush, and 7 ms beside one that is due. Calls of 4 ms take 16 ms, where the old pacer kept them under 10 ms and used 89% of the disk
instead of all. A lower factor than four would hold large values at the floor on any disk with an uneven latency.

That was later corrected. The target is now twice the mean latency of the commits that met no bulk piece, and that mean counts as one to two
times the lowest recent latency. An even disk of 4 ms gets a target of 8 ms, and an uneven one the factor of four as before. The test
has the old idle latency and the old limit again.

| The three controllers, and the client side of a flush, without tests | Before | After |
|---|---|---|
| Lines | 1,325 | 1,312 |
| Tuning values | 46 | 30 |
| Feedback loops on one disk | 2 | 1 |

The estimate had been 900 deleted lines. About 600 were deleted, but admission, the queue of the chunk leader and the drivers for threads and for
tokio replaced most of them.

## Storms

`checkpoint-storm --processes 6400 --rate 120000 --warmup-seconds 4 --fault-second 3 --seconds 24`, without agents, on an idle VM
with 32 cores and one disk. Old and new alternate. The new build also has chunk leaders that wait for their followers.

| | Worst second, before | After | p99 in the storm, ms, before | After |
|---|---|---|---|---|
| 6,400 x 1 MiB | 95, **54**, 95% | 96, 98, 98% | 60, 790, 80 | 64, 69, 124 |
| 64 x 100 MB | 95, 97, **80**% | 97, 98, 97% | 86, 57, 338 | 60, 52, 63 |

No old run was durable within its 21 s. One new run of each size was, after 18.8 and 17.5 s.

## Flushes for space

At `High`, every process that had made a call flushed every 3 s, unpaced: 19 flushes a minute instead of 2, for a producer that
retains nothing. Now a flush at `High` must trim more than it writes. From `Full`, where calls wait, any trimmed byte counts, because
the previous checkpoint is freed too. One rule for both would leave a cluster full whose processes each retain less than their state.

Age alone used to flush 1 MB/s for each process, which is 1 GB/s for 6,400 processes of 5 MB. It now uses the same ratio of written to
trimmed bytes, between one and ten replay budgets.

## The deadlock of the second checkpoint

A consumer with checkpoints of 100 MiB stopped for good on a full quota of 1 GiB. The report blamed awaited puts for using the room of
its second checkpoint. By the reserves, the first checkpoint is enough: producers that fill the disk before any checkpoint is known
leave about 195 MiB, the first one is due after a few takes and frees nothing, and the second never fits. The same ratio at a quarter of
the size, 28 MiB in 256, deadlocks too; 24 MiB, which a test had, is just below it.

Now a flush is admitted only if the room that it leaves holds its successor. While it waits, newer checkpoints replace it, until one trims
enough. A flush that the program waits for is exempt, since refusing it would stop the program at once. The rule for awaited puts is unchanged.

## Small first checkpoints

No chunk shard refuses a checkpoint of 64 KiB, so admission must stop them, from a room that is up to a second old. My first version forgot
the recent ones at every heartbeat of any server. The test of that case then hung once, on a heavily loaded machine. The admissions of
the last second now count. The hang was not reproduced before or after (2 and 4 runs), so its cause is not proven.

## Large values

`large-values --seconds 5 --warmup-seconds 4 --retention-limit 32MiB`, in the same runs as the storms: 1,251, 1,657 and 1,335 operations/s against
1,541, 1,623 and 1,498 before, and a small p99 of 15.8, 14.9 and 13.9 ms against 13.0, 11.6 and 12.3. That is probably a loss. The suspects are the
target of 3 ms, leaders that wait for followers, and a pause after each discard, which was charged more than the window. Only the last was
changed, and it was not measured again.

Five later runs of each, alternated on an idle machine, show no loss of throughput, and that the target explains the latency:

| Build | Operations/s: median, range | Small p99, ms |
|---|---|---|
| 0.1.0 | 1,662; 1,536 to 1,755 | 11.6 to 12.3 |
| A target of 3 ms | 1,721; 1,565 to 1,801 | 13.4 to 14.0 |
| The same, without waiting for followers | 1,676; 1,610 to 1,787 | 13.4 to 14.3 |
| No feedback | 1,746; 1,730 to 1,905 | 17.3 to 24.2 |

The target is 2.5 ms again.

## The link of a worker machine: three wrong guesses

`ensemble` with 120 processes of 100 MB on two-core machines. Several clusters ran at once on the same hosts.

| Link scheduler | One machine sent | Rack lost: last replay starts after | The ensemble lost |
|---|---|---|---|
| Strict deadline order, 2 pushes, 1 MiB when due | 55 MB/s | 21.8 s | 41.1 s |
| Pushes take turns, 4 of them; downloads first | 60 MB/s | 14.9 s | 32.0 s |
| And 4 MiB when due, after an eighth of the period instead of a quarter | about 80 MB/s | 13.5 to 14.0 s | 26.2, 24.2, 31.7 s |

1. I took deadline order to be right for pieces too. A probe with plain TCP showed that most paths carry 50 to 65 MB/s whatever the window, and
   a machine 140 to 200 MB/s over four paths. The earliest push had the whole window, so only one path was used.
2. A download was "due now", and so came after every overdue push. That cost a recovery 7 s, and a standby 13 s.
3. A quarter of the window looked like enough for a transfer that is due. A piece stays in flight until its holder has copied it, which takes
   long on new pages. The rest of the gap to the probe is not explained.
