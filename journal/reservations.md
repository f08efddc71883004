# Admission by budgets, reservations and a queue

## Problem

A take frees nothing until a checkpoint, a blocked process cannot checkpoint, and the checkpoint needs capacity from the same disks.
[The earlier design](admission.md) answered each deadlock with a mechanism of its own: five pressure levels, credits, overdue puts,
expansion limits, two kinds of permit, tickets and two timeouts. Refused requests polled, and a full cluster could still hang.

## Decision

[Flow control](../docs/internals/flow-control.md#admission) has the rules. Replicas report signed byte budgets for four priorities instead of a
level, so a leader can tell whether one request fits and what it lacks. A refused request waits on its leader without its payload. A
checkpoint is due at half of a reservation, so blocked processes cannot pin what a drain needs. [A stall](stalls.md) is an error.

## Where it differs from the plan

| Plan | Built | Why |
|---|---|---|
| `open` reserves a fixed share, and fails without one | The reservation is an equal part of what is left, in 3 bytes of every reply | It follows the capacity and the number of processes without a message, and no `open` of a recovery can be refused. |
| To exceed the reservation is an error | It only makes a checkpoint due | Equal hard shares would fail a master that retains far more than its workers. Such programs drained before. |
| Each process reserves two checkpoints | Each server keeps its share of the largest one free | Flushes are admitted one after the other, so one successor at a time suffices. |
| One queue for each server | One for each shard leader, ordered by the age that the request reports | Engines are threads, and the capacity of a shard is that of three servers anyway. The age survives a new leader. |
| No credits | A put of no more than the last run of takes has the `Drain` priority | With FIFO order alone, a worker that puts the tag that it takes waits behind its own producers. |
| The determinant of a `read_all` on disk | [Compact blocks in memory](match-blocks.md) | Apply cannot read from the disk to unpin the tuples. |

The share of a tag is a dynamic threshold, as in the shared buffers of switches: 1/32 of what is left. A fixed share would need a limit on the number of tags.

## Wrong guesses

- A put of several chunks first reserved on each chunk shard, by the banker's algorithm. The leaders raced for the same disks. Now chunk shard 0 reserves the whole put.
- A process used the smallest reservation of the last 2 s. One low reply then made a checkpoint due at every step: 110 of 121 checkpoints in one run. It now uses the last reply.

## Cost

- On a quota of 256 MiB, one batch of about 205 to 217 MiB used to pass as an overdue put, and now stalls. This is calculated, not measured.
- The order is exact within a shard only. A log with more shards than the others has longer waits.

Unconstrained calls show no cost. `bench put-take --processes 6400 --seconds 8` on tmpfs, alternated, had 202, 218 and 213 thousand operations/s, and 0.7.0 had 168, 221 and 214 thousand.

## Size

| | Lines |
|---|---|
| Before, in 12 files | 1,645 |
| The queue, its two users, demand, claims, and the admission of flushes | 1,439 |
| The rule for stalls, which is new | 225 |

## A saturated disk

`bench mixed --processes 6400` had a p99 of 8 s on a saturated disk. A preloaded library that passes the writes of each server through one device of 186 MB/s reproduces
that. But 5.8% of the calls are large and the loop is closed, so nearly all processes wait for a large put at any time, and by Little's law no order shortens that wait. The p99 of all calls is
thus that of large puts. Tuple logs are separate, and small calls stay fast. The benchmark now reports both groups.

In three runs of 15 s on 16 cores, small calls had a p99 of 42, 46 and 65 ms, and large ones 11.0, 11.5 and 10.5 s. The slowest large call took 12.3 to 12.7 s, against 17 and 18 s
in two runs of 0.7.0. In two of the three runs the slowest small call took over 3 s, which is not explained.

I also built a window of 32 MiB for each log, behind which large puts waited in the admission queue without their payloads. It was removed. These are single runs of 45 s on 16 cores:

| | Operations/s | Small calls, p99 | Large calls, p99 | Slowest call |
|---|---|---|---|---|
| Without the window | 32,583 | 36 ms | 13.8 s | 15.6 s |
| With it | 29,966 | 26 ms | 17.9 s | 20.0 s |

The shards of a log competed for the window with separate queues, which is my explanation for the longer waits. Without it, puts wait in the order of their arrival at the log.
