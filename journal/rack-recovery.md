# The rack failure on one machine: where the time went

## Problem

With 6,400 worker processes and 20 servers on one 32-core VM, the machine carried 22,500 calls/s. At 80% of that,
a rack recovered in 16 to 35 s (target 15) and survivors stalled for 2.7 to 5.7 s (target 1.5).

The tools were `/proc/PID/task/*/schedstat`, summed every 2 s by kind of thread (time on a core, time waiting for
one, wakeups), and a temporary trace in each restarted worker with the same counters at each step of its recovery.
`perf` was flat everywhere, and the waiting times were what explained things. *Busy* runs shared the VM with
builds; *quiet* ones had an idle VM of the same kind. A figure is one run unless it says otherwise.

## The limit was one thread that got no core

At 40,000/s offered, the network thread of the server with the hottest key ran 30% of the time and waited for a
core for the other 70%, while 6 cores idled. The machine carried 15,000/s. The kernel here packs woken threads
onto busy cores (`sched_vcpu_pack`), and every reply of that thread wakes a worker.

One saturated run with 1,600 workers, busy, changed the scheduling of its processes every 5 s:

| Workers | Thousand calls/s |
|---|---|
| Autogroup at nice 15, as before | 41-48 |
| And `SCHED_IDLE` | 42-50 |
| Nice 19 and `SCHED_BATCH` | 39-42 |
| Nice 0 | 49-51 |
| On 20 cores, servers on the other 12 | 62-64 |
| On 20 cores, servers on all | 64-79 |
| On 16 cores, servers on the other 16 | 82-87 |

So the lower priority had never helped, and separate cores doubled the rate. With 6,400 workers, quiet, and two
network threads per server instead of one (not timed alone):

| Cores of servers / workers | Thousand calls/s | Idle cores, servers / workers |
|---|---|---|
| 16 / 16 | 118-132 | 2 / 0 |
| 14 / 18 (chosen) | 138-156, mean 149 | 1 / 0 |
| 12 / 20, on a host with more steal time | 98-131 | 1 / 4 |

**Most of the gain from 22,500 to 149,000 is this change to the benchmark's set-up, not to the product.** It gives
servers what they have in any real cluster: cores on which no worker runs.

## Wakeups of a worker: a wrong guess

The guess was that a call cost 500 µs because it woke its process six times. With 1,600 workers at 10 calls/s
each, separate cores, busy, two samples each:

| Change, cumulative | Wakeups per call | Cores of the workers |
|---|---|---|
| None | 3.9, 3.8 | 4.8, 4.6 |
| The timers of a call end with it | 3.4, 3.4 | 4.6, 4.4 |
| A call carries a renewal that is nearly due; the benchmark paces with a timerfd | 2.4, 2.3 | 4.4, 4.2 |

40% fewer wakeups saved 9% of the time. The first wakeup after a sleep probably pays the cache and TLB misses, and
the others are cheap; the VM has no counters to confirm that. A paced call costs a worker about 245 µs, and one in
a saturated loop, which is woken once, 120 µs. `Sleep::reset` to a later time does not help: tokio leaves the
entry in its old slot, and wakes there. The driver now replaces the `Sleep`.

The agents gained more. Each asked who leads while the leader held its poll, and its stale timers fired: 800 agents
went from 20,000 wakeups/s and 1.2 cores to 5,000 and 0.4.

The blocking client was not changed or measured. Its timers do not run between calls, and its thread wakes twice a
second.

## Huge pages

Starting 800 agents took 18 s at 22 cores, nearly all in `post_alloc_hook`. The first touch of a huge page that the
host has not backed takes 48 ms on this VM, against 0.3 ms. Without huge pages they start in 2 s. Only the
benchmark sets this: one agent per machine does not care, and mimalloc's switch sets `PR_SET_THP_DISABLE`, which
real workers would inherit from their agent.

## The cost of a restarted worker

Median processor time from `exec` to the end of the gather, in ms; 160 workers, 20 servers, busy, alternated:

| Change | Three runs |
|---|---|
| None | 35, 47, 31 |
| Only: the signature on a certificate is verified once per process | 31, 33, 38 |
| Only: chunk shards are fenced on the interactive connection | 34, 26, 27 |
| Both | 24, 27, 25 |

The cache by itself is within the noise. Quiet, both give 18 to 20 ms, of which 5 pass before the first connection.
The cache wraps the signature algorithm and not the verifier of rustls, so that names and usages are still checked
in every handshake.

Not built: resumption needs a ticket key that all servers share and 20 tickets before the fences start, and all
cryptography is only a fifth of the time. Sending the fences through one server would put off about 11 ms of
handshakes until the next calls; on a real machine that is nothing beside the lease.

**The last worker** was often one that had asked the dead server for its checkpoint: at 1,600 workers the slowest
download ended 1.55 s after the start of the process, and the slowest gather 0.95 s. Routes now omit followers that
the control shard has not heard for 3 s. In eight later quiet runs the slowest download never ended after the slowest gather.

## What remains is the share of a core

Quiet, 6,400 workers, with the trace:

| Offered | Cores | Last process starts | Last gather ends | Recovery | Median wait for a core | Longest stall |
|---|---|---|---|---|---|---|
| compute-bound, 9,600/s | 14 / 18 | 11.2 s | 11.5 s | 41.5 s; 13.5 s without recomputation | 0.1 s | 0.77 s |
| 48,000/s | 16 / 16 | 11.8 s | 12.5 s | 12.5 s | 0.7 s | 1.19 s |
| 64,000/s | 16 / 16 | 12.9 s | 13.9 s | 14.4 s | 1.7 s | 1.29 s |
| 64,000/s | 14 / 18 | 11.4 s | 12.2 s | 12.3 s | 0.7 s | 1.33 s |
| 90,000/s | 14 / 18 | 13.0 s | 13.6 s | 14.5 s | 2.0 s | 1.14 s |
| 90,500/s | 12 / 20 | 12.3 s | 13.7 s | 14.4 s | 1.3 s | 1.51 s |
| 119,000/s, 80% of the limit | 14 / 18 | 15.8 s | 17.2 s | 18.9 s | 4.9 s | 1.21 s |
| The same, restarted workers at nice -10 | 14 / 18 | 11.9 s | 12.7 s | 14.1 s | 0.6 s | 1.45 s |

Leases expire 10.8 s after the fault, because they start again when the control shard has a new leader. Since a
paced call costs twice a saturated one, the cores of the workers have no idle time from about 60% of the limit on.
A restarted worker then needs 30 to 45 ms of a core that it shares with 355 others, and waits 5 s for them.

The last row confirms that, and meets the target. It was not kept: it needs root, a real agent has no use for it,
and a benchmark that favours the processes that it times would no longer measure the product. A split with a lower
limit also meets the target at its own 80%, and was not chosen for that reason either.

The stall is the election (0.6 to 1.0 s) and the burst of repeated calls after it: nearly all slow calls end 0.75 to
1.5 s after the fault. The election timeouts were not changed.

## Other rows, and what was not measured

| Row | Runs |
|---|---|
| Compute-bound: recovery; without recomputation; stall | quiet 41.5, 13.5, 0.77 s; busy 41.5, 13.7, 1.22 s; busy 41.6, 13.7, 0.90 s |
| Full restart | quiet, 16 / 16 cores, 18.3 s; busy 30.2 and 27.6 s |
| Rack failure, busy | 64,000/s on 16 / 16 cores, before the timerfd: 22.7 s, stall 1.8 s. 56,000/s on 14 / 18: 14.4 s, stall 2.1 s |
| Replay of 1 KiB tuples, busy | 821,000, 627,000 and 568,000 calls/s |
| Replay of 1 MiB tuples, busy | 0.92, 1.21, 1.45, 0.93, 0.87 and 0.84 GB/s; 0.83 under `perf`, with the worker's thread on a core throughout |

Large replays gave 1.33 GB/s quiet and 0.73 busy before these changes, and were not run quiet after them.

The quiet runs above each tried something different, and the idle VM was not free again in time, so **no rate has
three runs**, and none has the forwarding of calls that came later. With 1,600 saturated workers, busy, a build from
after that change carried 67,000 calls/s twice, against 78,000 and 75,000 for one from before it. Switching forwarding
off showed nothing, because one unchanged configuration then gave 53,000 to 78,000. The limit may have moved.
