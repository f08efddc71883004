# A per-machine relay: built, measured and removed

**Problem.** With 6,400 connections a call costs about 66 µs of CPU, and 40 µs of that is one TCP and TLS message in each
direction. In batches the same operation costs 11 µs. A relay on each machine could put the calls of its 8 workers into
one message, and would divide the number of connections by 8.

## The estimate

Batches bound the gain from above, because they also share session and engine work that relayed calls do not. An echo on
Unix sockets (10 µs per round trip) gives the price of the extra hop.

| Servers | Calls per message, if all 8 coincide | Least µs per operation: 58 / calls + 14 + 10 | Gain over 72 µs |
|---|---|---|---|
| 3 | 2.8 | 45 | at most 1.6x |
| 20 | 1.2 | 72 | none |

1.6x would have reached twice Valkey's rate, so the estimate did not settle it.

## The prototype

Commit `ba68c5d` has it, and `2b9c7a2` removes it. Each handle has a Unix socket, without TLS, to a task that serves 8
handles and one server. The task writes whatever has arrived as one TLS record, and routes replies by the handle number in
the request id; servers needed no change. It runs on the thread of its handles, so it pays none of the wakeups of a separate
process. A real relay would be slower.

`put-take --processes 6400`, 3 servers, 16 generators, an idle 32-core VM, 3 s after a warm-up of 5 s, alternated and verified:

| | Thousand operations/s | p99, ms | µs: generators | network threads | engines |
|---|---|---|---|---|---|
| Direct connections | 297, 370, 394 | 48, 42, 36 | 36.7, 32.9, 32.6 | 25.3, 22.9, 22.4 | 14.3, 13.5, 12.5 |
| Relay | 293, 335, 363 | 44, 35, 31 | 45.9, 41.5, 38.9 | 19.0, 16.9, 16.3 | 15.9, 14.8, 14.1 |

The servers' network threads save 6 µs, and the workers' side pays 6 to 9 µs more. **The wrong guess was that calls
coincide.** The 8 workers of a relay use different shards, which commit at different moments, so the replies return one or
two at a time, and the next calls leave the same way. A quarter less time in the network threads fits about 1.4 calls per
message; we did not count them. Waiting for more calls would add that wait to every call of workers that compute, as real ones do.

## Decision

No relay. It is 1 to 10% slower in the case that suits it best, with 20 servers it has almost nothing to combine, and its
failure would stall 8 workers. It did lower the p99 by 4 to 7 ms, and it would save descriptors at ten times the target size.
Shared memory instead of Unix sockets would remove most of the hop, which by these figures leaves a gain below 10%.
`put_many` and `take_many` give 3x.
