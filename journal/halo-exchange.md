# Where a halo exchange spends its time

## Problem

The ocean example was 5.8% slower than over memory, against a target of 3%, which is 3 ms per step. An exchange took 4.2 ms at the median,
although two commits back to back take 1.3.

## Trace

Temporary timestamps in the client, the network threads, the engines and the log writers, on an idle 32-core VM; each run is one cycle of 40 steps
with 16 tiles. Medians in µs.

| Term | Disk, three runs | tmpfs |
|---|---|---|
| `put_many`: from the call to the network thread | 183-213 | 239 |
| to the engine | 106-169 | 109 |
| to the applied entry | 1,389-1,560 | 752 |
| to the network thread | 94-102 | 114 |
| All of `put_many`, with the slower of two shards and the wakeup of the client | 2,405-2,736 | 1,817 |
| `take_each`: to the applied entry, from the engine | 1,027-1,159 | 469 |
| All of `take_each`, with the slower neighbour | 1,645-1,798 | 1,030 |
| The exchange | 4,447-4,790 | 3,036 |

The three runs on disk are two with Reno and one with 3 shards; the output of the unchanged runs was cut, except for their totals of 3,973 and
4,101. The nine tuple logs make about 75 writes per step, of 0.45 ms at the median and 1 ms at p90. A commit is about two writes long, because the
tiles arrive within a millisecond and most find a write in progress. Without any disk 3 ms remain: every handover wakes a halted virtual CPU, and
16 tiles move 384 KiB through TLS three times.

The assimilation took 62 to 121 ms from the last forecast to the last analysis, of which 5 are computation. It moves 4 MiB through the chunk
shards twice, here on new connections. The first exchange took 15 to 58 ms, and the last postprocessing 54 to 131 ms with its computation.

## Wrong guesses

| Guess | Experiment | Exchange, µs; unchanged 3,973 and 4,101 |
|---|---|---|
| BBR paces the bursts | Reno | 4,790 and 4,494 |
| Faults of huge pages, while the log caches grow | no huge pages | 5,327 |
| The same | a cache of 6 MiB | 4,488 |
| Too many shards share no write | 3 shards | 4,447 |

## Decision: one commit

No term but the second commit is both large and removable. Returning from a put before it is durable would break P1, and two calls in flight
would break I2: the take could reach a shard first and make the put stale. So `put_and_take_each` is one call. A shard that gets both tuples and
templates gets them in one record, because it recognizes a repeated put by the sequence number alone.

Recovery needed one rule. A frontier call with all its determinants used to be complete; this one may have lost a put on another shard, so it
is sent again (R17). Without that rule its scenario fails. 400 simulator seeds did not notice, so the scenario is its only test. With the rule,
4,000 seeds pass, half of which use the call.

## Result

The new call was not timed on the idle VM. On a busy one (load 30 to 150), `ocean --cycles 2` in turn:

| | Overhead | Exchange at the median, ms | p99, ms |
|---|---|---|---|
| 9409699 | 18.8, 14.6, 16.0% | 5.6, 4.6, 4.5 | 94, 57, 78 |
| 1ff263d | 14.0, 12.5, 10.5% | 6.7, 3.5, 3.5 | 46, 49, 49 |

There the tail decides the overhead. From the trace we would expect about 4.5% on the idle VM, so the target is missed either way. What remains
is one commit of about 2.5 ms, and the assimilation.
