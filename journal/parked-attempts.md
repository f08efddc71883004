# A nearly empty bag: attempts that park

## Problem

With 6,400 takers and 640 tasks a bag reached 29% of the keyed rate, against a target of 70%. A task cost six messages (put, reply, hint,
attempt, reply, new watch) and 1.28 logged attempts, and it waited for two commits in sequence.

## The bound

The loop is closed: the rate is 2 × 640 operations per cycle of a task. With two commits in sequence a cycle is that of a keyed process, so
the bound is `put-take --processes 640`, 175,000/s, which is about half of the rate at 6,400 processes. Hints and misses could never have
reached 70%. With one commit per cycle, and the next attempt of the taker committing meanwhile, 1,280 calls are in flight, and the bound is
the keyed rate of 1,280 processes. Batches are then a fifth as large as at 6,400, so each call costs more CPU.

## Options

Only the last row was built.

| Option | Messages per task | Problem |
|---|---|---|
| Send the new watch with the attempt | 5 | Still two commits in sequence. |
| Every scatter parks | 4, or 11 if the task arrives elsewhere | With N idle takers on 12 shards, a share of about 11 / (N + 11) of the tasks finds nobody parked, and pays a cancellation first. A few takers would be slower than before. |
| Park while many are idle, and stay | 4 | Takers on a shard without puts starve, and so do those that have never parked. |
| The same, and rotate over the shards | 4 | Under skew most takers sit on the wrong shard. |
| Park at most 16 times for each hint, on the same shard (chosen) | 4 + 2 / 16 | A taker gets its tasks in bursts. |

The chosen rule needs no balancing. A shard that runs out of parked takers sends hints, each of which brings it a taker for 16 tasks. So only
as many takers park as the rate needs, where the tasks arrive, and the others do nothing. The hinted attempt parks too: otherwise a parked
attempt that arrives first takes its task, and by our estimate a quarter of the tasks would cause a hint and a miss.

The threshold of four idle takers per shard and the 16 come from this arithmetic. No other values were timed.

## Safety

A parked attempt is an ordinary waiter with an attempt number. Any later attempt removes it, so the cancellation needs no new message, and
one that overtakes its attempt raises the number and makes that attempt a miss (R11). A fence cancels it like any waiter, so R2 holds. A
tuple that is handed over never becomes live, so probes are unaffected (R12). No stored structure changed.

A taker that dies while parked can be given a task, which then waits for its next incarnation. Hints never did that. So the leader unparks
through the log after a second, when the connection closes, and at the start of a term. A taker that is parked on a shard without a majority
waits for that shard, as it did with an attempt in flight.

## Evidence

The simulator has at most six workers, so half of its sessions park whenever they get a hint. 3,000 seeds passed after the change, and 4,000
after the next. With the cancellation removed from the shard, 124 of 400 seeds and three scenarios failed. On a real cluster, 640 takers of 64
tasks ran through two server kills and a pause, and all 237,655 tuples were verified.

## Measurements

One run each on an idle 32-core VM, 4 s after 4 s of warm-up, with the change and the prefetch of `engine-cache-misses.md`:

| Workload | Operations/s | Attempts per task | µs of CPU per operation |
|---|---|---|---|
| 6,400 takers, 640 tasks (98,053 and 1.28 before, on another VM) | 153,944 | 1.08 | 139 |
| `put-take`, 640 processes | 175,062 | | 109 |
| 640 takers, 160 tasks | 103,019 | 1.08 | 167 |
| 6,400 takers, 160 tasks | 80,092 | 1.12 | 213 |

Runs of 30 s on the idle VM were planned and not made. These are from a busy one (load 30 to 340) at 1ff263d, in turn:

| Workload | Operations/s |
|---|---|
| 6,400 takers, 640 tasks, 30 s | 100,230, 130,299, 120,025, at 1.04 attempts per task |
| `put-take`, 6,400 processes, 10 s | 223,378, 289,858, 284,589 |
| `put-take`, 640 processes, 5 s | 91,985, 105,575, 105,526 |

That is 45, 45 and 42% of the keyed rate, and 109 to 123% of it at the same concurrency. The target of 70% is missed. The only pair of old and
new on one machine was a busy run of 4 s: 52,073 against 58,816. The keyed rate of 1,280 processes, the new bound, was not measured.

Ten times the idle takers still cost 28% more CPU per operation. Attempts hardly grow. A profile of the clients shows the timers and route
queries of the router, which each waiting process runs however few tasks there are, but they were not counted.

**The price.** A taker waits longer between its bursts: in the pair above the p99 of a call was 3.8 s instead of 1.0. In 30 s every taker got
between 66 and 565 tasks.

**Open.** `audit.md` records one stall of 64 paused takers in 128 runs. A scenario that delays all their messages past the lease, and then
delivers them in random order, passes. That is no explanation.
