# Bag, hot key, lock and ocean

The machines are those of `large-values.md`. Single runs of 3 to 4 s unless several figures are given.

`parked-attempts.md` and `halo-exchange.md` continue the sections on the bag and the ocean.

## Bag of tasks

| Machine | Takers | Tasks | Operations/s | Attempts per task | Keyed, same processes |
|---|---|---|---|---|---|
| 32 cores | 6,400 | 64,000 | 289,911 | 1.00 | 340,199 |
| 32 cores | 6,400 | 640 | 98,053 | 1.28 | 340,199 |
| 8 cores | 1,600 | 16,000 | 65,105 | 1.00 | 78,089 |
| 8 cores | 1,600 | 160 | 26,895 | 1.29 | 78,089 |
| 8 cores | 400 | 160 | 27,606 | 1.51 | |
| 8 cores, later commit | 1,600 | 160 | 30,708, 31,322, 30,843 | 1.25, 1.23, 1.25 | |
| 8 cores, later commit | 6,400 | 160 | 20,999 | 1.50 | |

From 400 to 1,600 takers the rate stays. At 6,400 it is a third lower. There a take waits for seconds, so its router asks for routes and
repeats its watches; I suspect those and did not count them. Only as many calls as tasks are in progress, so batches are
small; 160 keyed processes reach 47,814. And a task costs six messages (put, reply, hint, attempt, reply, new watch) against four,
plus misses and declines. Messages are what bounds the keyed rate too, so the roofline is 67% of it at equal concurrency.

Tried: a hint that says whether other takers wait. A taker then forgets it after a decline, and sends its new watch in one packet with
the attempt. The only runs were at a load of 140 on 32 cores (400 takers, 40 tasks, alternating), and show nothing:

| | Operations/s | Attempts per task |
|---|---|---|
| without | 3,032, 5,246, 1,834 | 1.73, 1.42, 1.78 |
| with | 4,601, 3,833, 1,230 | 1.32, 1.39, 2.20 |

It is the commit "Tell a woken taker whether others wait for the same template", reverted until a quiet machine shows a gain.

## Hot key

Only the leader's server receives requests, so the rate follows its network threads: 31,744 operations/s with one and 83,704 with four
(8 cores, 1,600 processes, `--threads`), and 188,480 with five (32 cores, 6,400 processes, 14 cores busy). The shard is not the limit.
A local cluster gives each server a third of the cores, and so leaves the rest idle here.

## Lock

A client cannot tell when its take reached the shard, so the timed workload cannot check the order: a take that is delayed for one commit
is rightly overtaken. A second phase queues the waiters one by one, each after the shard lists the one before. With 1,000 waiters
the order was exact, at 1.000 log entries per handoff. The rate, 847 handoffs/s on 8 cores, is one commit after another; a lone put
takes 0.8 ms on such a machine.

## Ocean

5.8% on 32 cores and 7.5% on 8 (two cycles); 7.7, 8.9 and 9.2% with one cycle and two members, where opening connections counts for more.
A halo exchange is two commits in sequence, which would be 1.3 ms back to back, but takes 4.2 ms at the median. It includes the wait
for the slower neighbour, 16 tiles commit at the same instant, and every thread on the path has slept for 100 ms. The remaining 1.7 ms
per step are the tail and the assimilation. I did not separate these terms, and changed nothing. Halving the commits needs a call that
puts and takes at once.

## Shard count

8 cores, 1,600 processes, operations/s:

| Tuple shards | 3 | 12 | 48 |
|---|---|---|---|
| `put-take` | 82,343 | 76,612 | 72,433 |
| `bag --tasks 160` | 30,903 | 23,930 | 22,660 |
| attempts per task | 1.14 | 1.29 | 1.35 |

Fewer shards batch better, by 7% keyed and 29% in a nearly empty bag. But the count is fixed for the life of a cluster, and 3 shards
cannot use more than 3 engines or spread their leaders over added servers. 12 stays.

## Default routing key

Routing by the tag alone puts all of a tag on one shard, which is what `hot-key` measures; the tag and the second field give `put-take`.
That is 31,744 against 78,089 operations/s on 8 cores, and 188,480 against 340,199 on 32, with only three servers. The price of the second
field is the scatter: 15% in a full bag. No second routing function was built, since `--key TAG=` already selects it for one tag.

## Two generators drew the same name

One run failed because a generator was fenced under its random 64-bit name. `fastrand` seeds itself from the clock and the thread id,
and generators start together, so equal seeds are the likely cause. Agent ids, job tokens and the names of shell processes came from the
same generator. The command now seeds it from the operating system.
