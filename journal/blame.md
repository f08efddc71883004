# Blame: one table, one decision, one penalty

This replaces the rules of `health.md`, the quarantine of `learning-placement.md`, and the silence rules of `leases.md` and `standbys.md`.
Local figures are from an optimized debug build on 32 cores with a load average of 100 to 200, so they are rough.

## Problem

Each half-broken machine had its own rule, and the rules had three gaps.

- Only failed connections were evidence against a worker machine, and any small reply cleared them. A machine with 25% loss, or one that
  dropped large packets, was never blamed.
- Each worker was a reporter of its own. The 80 workers of one silent machine each named another server, and 9 of 19 were evicted.
- A quarantine kept processes from free slots, and a process at its failure limit waited for a slot without end.

## Evidence

| Option | Judgement |
|---|---|
| The age and the loss of real requests, as first designed | Not built. A take may block for hours and a chunk leader holds a flush for seconds, so the server would have to acknowledge each request. An idle machine, or an evicted server, has none. |
| Retransmission counters of TCP | Not built. Calls travel in datagrams, congestion retransmits too, and a pause has none. |
| Every worker probes | Not built: 6,400 x 9 KiB a second at one slow server. |
| **Agents and servers probe in turn; a worker probes after a failed connection** | Chosen. 5 probes a second from each prober are 200 a second and 1.8 MB/s at each server, at the target size and at ten times that. |

Loss needs no measure of its own: on TCP it is a delay of 200 ms. Pauses do: a machine that is stopped for 450 ms of every 500 sends its probe
when it runs, and gets the echo in 1 ms. So the lateness of the probe timer is added to every link.

What went wrong, in order:

1. **Probes saturated the server that they measured.** A slow link was probed again 20 times a second at full size. In the simulator, 59
   probers then filled a link of 4 MiB/s, and the server stayed evicted after its fault. At the target size that is 147 MB/s. Of the first
   24 seeds with 20 servers, 14 failed; with the threshold of load scaled to the simulated links, 6 of about 30 did. Further probes of a slow link are
   now empty, and at most one per turn.
2. **One wait in a queue was a slow link** for a whole window, and such links, each from another prober, added up against one server. That
   failed 2 of about 30 seeds. A link is now filled up to five samples with the prober's median: one sample of 200 ms counts, and one of 80 ms does not.
3. **An agent probed only the servers that discovery had found,** which was one if it started beside them. Its pauses were then one bad
   link, and a server was evicted for them. I first suspected the measurement of pauses. The answer to each report now lists the running servers.
4. **One lost probe was an unreachable link** for 2 s, because it was repeated after 4 s. With 3% of all messages lost and one server, that
   restarted a survivor in 2 of about 3,000 seeds. It is now repeated after 1 s, and the echo of a repetition is no sample.
5. **A machine that loses 60% of its packets gets few reports through.** So a report counts until another replaces it, and one with several
   unreachable links goes to the control servers too.

A stuck probe blocks its connection, and with it the report of the fault. So a probe waits for 1 s after each reconnection.

## Decision

The first version divided witnesses by costs of 3, 4 and 5, for an idle machine, a server and a machine with workers. Comparing the witnesses
first and the cost second passes the same tests without those constants.

Counting racks instead of machines is what keeps a bad switch from evicting servers: 40 machines that miss 3 servers are one witness
against each, and have three each against themselves. If the cover has most worker machines, as when all share one rack, it is chosen again
among the servers. If it has most servers, nobody is blamed. That predicate, `is_widespread`, is also the one rule for mass silence.

Confirmation is by machine and leaks, instead of by link and continuous. Under loss, which links are bad changes with every report.

The first rules for load are described under [saturation](#saturation-is-not-a-fault), with what replaced them.

## Scheduler

A process at its failure limit used to wait in the queue, while its agent was closed to the job. With penalties that only rank, the broken agent would
pull the whole queue through its slots. So the process is now restarted in place, with the agent's backoff, and keeps the slot occupied. The job fails
when nothing can free another slot: every other worker is at its limit too, or has been in one call for the lease.

Two wrong versions: counting a process as failing wherever it had crashed failed a job with a limit of 1 whose processes had just moved to the one
good agent. Trying agents with a penalty without a bound took 5,995 starts to fail a broken program on 40 agents, against the test's limit of 3,840.

A standby had a lease of its own, and gave it up after 10 s without a call. Both are gone: a replacement would repeat the same computation, later.
A standby ends when its machine is silent or blamed, or at the job's `progress_timeout`.

## Measurements of the first version

Five servers and a ring of three workers, in network namespaces. Seconds that the job lost, over four to eleven runs of successive builds.

| Fault of one worker machine | Lost | Test at 7501a6a |
|---|---|---|
| 60% loss each way | 5.8 to 12.1 | fails |
| 15% loss each way | 6.4 to 8.4 | fails |
| Packets above 1,400 bytes dropped | 8.3 to 9.2 | fails |
| Two of five servers cut | 7.2 to 10.7 | fails |
| Stopped for 450 ms of 500 | 5.5 to 5.7 | fails |
| Three machines, each cut from another server | 9.0 to 14.8 | fails |

The 14.8 s had two changes of the control leader, each of which starts every confirmation again. That server is now the last of equals to be evicted.

On 20 servers and 80 worker machines, with `bench ensemble --processes 1280` and a cycle of 2.08 s. One run each; no fault of a worker machine copied a byte.

| Fault | Disks | Result |
|---|---|---|
| 60% loss, twice | 25%; 54 to 60% | Blamed after 8 s both times; full speed after 11 and 10 s. No eviction. |
| Silent for 5 s | 30% | 5.3 s lost, and nothing moved. |
| Silent for 6 s while 6,400 processes finish a closed loop of 279,000 operations/s | 54 to 62% | Nothing was blamed for it. One server was evicted as slow for 12 s while they started. |
| A server throttled to 2 Mbit/s for 40 s | 30% | 0.8 s lost. It counted as down, so its replicas were rebuilt. |
| 25% loss, with standbys | 53 to 62% | **Missed:** blamed after 31 s, at half speed until then. |
| The same for 24 s, with the fix below | 44 to 54% | **Missed:** never blamed. |
| 10% loss, twice | 30%; 60% | **Missed:** never blamed, at about 83% of the speed. |

The first miss came from the excuse of a saturated cluster: a round trip of 4 ms is normal there, so every busy machine was excused. Only servers
have that excuse now, and a link is compared with the others to its server. In the second, the machine was in the cover for 4.5 s, and then about every other
2 s. The likely cause is that its network rate, sampled over 0.5 s, was an outlier whenever its slower checkpoint transfer outlasted those of the others.
The rate is now a mean over 4 s. Both rules were replaced before that was run.

With 800 agents on one machine whose cores were saturated, agents that were only starved of CPU were blamed, and 34 to 135 survivors restarted.
Reports of worker machines were then ignored while the timers of most agents were 10 ms late.

## Saturation is not a fault

The first version restarted healthy workers: 100 of 1,100 in [the run with 1 TB](one-terabyte.md), and up to 816 of 6,080 on one saturated machine. It also evicted servers
at the start of large jobs. The logs of the first run were not kept, so these causes come from reading the rules against its symptoms.

| Cause | Now |
|---|---|
| Load excused a machine only at 1.5 times the median. When all read at 100 MB/s, nobody was excused, and the weakest had the queue. | Each agent reads its own interface counters and run-queue waits twice a second. It reports no sample of a saturated interval. No comparison with others is involved. |
| A starved agent looked like a stopped one: both have late timers. | A stopped thread is in no run queue, so `schedstat` tells them apart. |
| A probe without an echo for 2 s was a broken link, also when it waited for a handshake. | It is `Overdue`, which saturation at either end excuses. It is `Unreachable` only with a failed connection, since kernels keep a connection alive under any load. |
| After a restart of all servers the leader is new too, and trusted the connections that had just been refused. | A server says that it is starting. |
| One slow link needs a culprit, and confirmation is by machine. With 900 probers, unrelated stalls added up against one server. | A stall counts only at a machine whose share of stalls is five times that of the other links. A lone link needs a lasting delay. |
| Handshakes were no load. | A server that accepts 100 connections a second is saturated. |

A standing queue and a constant delay look alike from outside. What differs is the throughput: a queue forms when the load has risen, and a fault that matters makes it
fall. So a busy server is excused unless its load is under half of its mean. The price is that a delay of a busy server is tolerated while it costs less than that.

| Option | Judgement |
|---|---|
| No idle processor as the sign of saturation | Not built. It is always true on a machine that computes, and on a shared test machine. |
| Stop the workers for a moment, and probe the idle link | Not built. It is the only conclusive test, but costs a saturated job its throughput. |
| Count a stall in a burst if a later probe overtook it | Not built. A switch with shallow buffers drops without a queue, and a wrong restart is the worse error. |

### Probe traffic

A machine sends 5 probes a second, however many servers there are and however slow: a retry now takes a turn instead of adding one. That is too few to see 10% loss. So a
probe that took 200 ms, and whose retry was prompt, raises the rate 6 times, and a second one 12 times, with empty probes. The search sustains itself only above 2% loss.

The heartbeats are the larger part: 25 a second from each agent, to the five control servers. Sending them only while a job has standbys was built and removed. Leases expired
in 2 of 1,500 seeds, and a machine that died in the first 2 s of a job got no standby.

### What went wrong

1. **A saturated server evicted itself while another was down.** It reported only its link without an echo, and "all links fail" was the test for isolation. The control leader
   then changed every second or two. On separate machines that looked like an effect of a throttled server, and I suspected the virtual network, the disks and the planner. The same
   symptom under a plain partition gave it away. Ten servers on one machine did not show it, because none was saturated.
2. **The search for loss blamed whoever searched.** With a stall in 3% of all probes, a searching agent had more samples, and so more links with a stall: 30 of 100 variations of
   seed 1000010542 restarted a survivor. Shares instead of links left 8 of 100. Counting a long stall once, and assuming one further stall in the background, left none of 300.
3. **The workers of a machine with 60% loss took 9 s to resume.** The machine is not blamed while it is silent, so it was offered as a holder, which is the likely cause. Holders now
   follow the table, which also replaces their own timeout. The job then had its speed after 12 and 11 s instead of 16.
4. **Only quiet intervals could start the search,** and checkpoints fill half of them. In a local set-up with links of 400 Mbit/s, 10% loss was blamed within 25 s in 1 of 4 tries.
   With every interval it was 4 of 5, after 12 to 22 s; 25% took 9 to 16 s before, and 9 to 13 s after. The host was overloaded, and the change has not run on separate machines.
5. **A worker moved onto a machine that was about to be blamed** (seed 2000050182). Suspicion now ranks a machine last.

### Measurements

Twenty servers of 2 cores and 80 worker machines of 1 core, on a virtual network with an MTU of 60,000. Nothing was blamed in these runs, one of each, with the first build of this section.

| Load, without a fault | Carried | Worst second |
|---|---|---|
| `put-take`, 6,400 processes, closed loop | 221,000 operations/s | 206,000 |
| The same, offered 442,000 | 229,000 | 224,000 |
| `broadcast` of 4 MiB, on 4 machines | 148 MB/s each | 91% of the mean |
| `put-take` of 1 MiB, on 4 machines | 126 MB/s each | 87% |
| `broadcast`, on all 80 | 999 MB/s | 82% |

The bulk rows are closed loops of 64 and 320 processes, whose latency of up to 4 s shows the overload. Their seconds count 130 to 530 whole operations.

`bench ensemble --processes 1200 --standby`, with a cycle of 2.15 s, after the loss of a rack. Disks were 57 to 68% used at the start of the first run, and 44 to 53% at that of the
second. The figures are the seconds until the last slow cycle ended. Loss and delay apply to what the machine sends. `status` named the machine, no server was evicted, and no byte moved.

| Fault of one worker machine | First build | With the fixes 1 to 3 and 5 |
|---|---|---|
| Sends nothing for 5 s | 2 s lost, nothing blamed | |
| 60% loss | **16** | 12, 11 |
| 25% loss | 12 | 10, **17** |
| 10% loss; the job keeps 80 to 87% | **not blamed in 30** | **26, not blamed in 27** |
| A delay of 50 ms | 11 | 12 |
| Stopped for 450 ms of 500 | 11 | |
| Packets above 1,400 bytes dropped | 13 | |
| Three servers cut | 13 | |

A server that was throttled to 2 Mbit/s cost the second run 1 s. None of its heartbeats passed, so its replicas were rebuilt after the repair delay, as for any silent server.

A third run started with disks 70 to 77% used, and went to 80 to 91%. Its cycle was 5 to 8 s without any fault, which was not examined. It blamed both machines with 60% loss within 9 s, and those
with 10% after 15 and 24 s. One healthy server was evicted for 10 s, on the word of a server that had returned from a partition and had one connection stuck for 15 s.

Twenty-four local servers were killed and restarted twice under 1,200 handles on 20 agents. Nothing was blamed, and no worker restarted.

Five local servers with `ulimit -n` 2,000 and 2,560 handles under 16 agents: `status` named the limit, and no link was ever bad. With 20,000 and 25,600, one server was evicted:
clients timed out in its backlog before they could learn of the refusal. A server now reports that it refuses, and nothing was blamed in one further run. Before the first refusal, the
backlog alone still made workers look isolated for 4 s. `status` is itself refused during such a run, and calls the cluster unavailable beside naming the limit.

A repair with the default of 240 chunk shards, on disks capped at 16 MiB/s, beside 4,000 small operations/s. The share is of the whole cap.

| Disks before | Copied | Time | Share | Small operations, worst second |
|---|---|---|---|---|
| 38 to 48% | 1,441 MB | 11.4 s | 40%; 70% for the first five sixths | 40% |
| about 65 to 75% | 1,988 MB | 18.6 s | 34%; 74% for the first three quarters | 35% |

So the target of half is missed by the tail, in which few targets still copy.

`rack-failure --processes 6400 --servers 20 --rate 75000 --warmup-seconds 20 --seconds 32` on one machine of 32 cores restarted no survivor in three runs, and recovered in 23.0, 21.3
and 23.0 s. The machine had no idle time, and carried 72,000 operations/s. Two of the runs evicted a server as slow. The 14.4 s of [the earlier figures](figures-recovery.md) had
separate cores for the servers, and an older build: 7501a6a runs out of process ids at this size.

## Size

The lines are those of the probes, the table, the decision, the scheduler, leases, standbys and the agents' state, with comments and without tests.

| | 7501a6a | First version | Now |
|---|---|---|---|
| Lines | 2,490 | 2,685 | 2,930 |
| Tuning constants | 38 | 19 | 26 |

Both goals, fewer lines and half the constants, are missed. Telling saturation from a fault added ten constants and removed three. The part that could go is the reports of
workers, about 110 lines, but only they cover clients without an agent, and find a cut link among 200 servers before its turn.

## Not built

A blamed machine is not asked to checkpoint before its workers move. With loss or a small MTU it could not send the checkpoint. With a few
broken links it could, and the move would then save a replay of up to the replay budget.

A machine whose link is saturated without a pause is judged only by its failed connections. Heavy loss ends that state, because TCP cannot keep the rate. A constant delay may not.
