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
| **Agents and servers probe in turn; a worker probes after a failed connection** | Chosen. 5 probes a second from each prober are 200 a second and 1.8 MB/s at each server, at the mission's size and at ten times that. |

Loss needs no measure of its own: on TCP it is a delay of 200 ms. Pauses do: a machine that is stopped for 450 ms of every 500 sends its probe
when it runs, and gets the echo in 1 ms. So the lateness of the probe timer is added to every link.

What went wrong, in order:

1. **Probes saturated the server that they measured.** A slow link was probed again 20 times a second at full size. In the simulator, 59
   probers then filled a link of 4 MiB/s, and the server stayed evicted after its fault. At the mission's size that is 147 MB/s. Of the first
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

Load excuses delay as before, but a saturated cluster now excuses every busy server, where it had a second ratio of 25. A fault lowers the load of a
closed loop, so the other queues vanish and the excuse ends. Worker machines report their network rate, because the download of 8
checkpoints would otherwise get a recovering machine blamed, and then the next one.

## Scheduler

A process at its failure limit used to wait in the queue, while its agent was closed to the job. With penalties that only rank, the broken agent would
pull the whole queue through its slots. So the process is now restarted in place, with the agent's backoff, and keeps the slot occupied. The job fails
when nothing can free another slot: every other worker is at its limit too, or has been in one call for the lease.

Two wrong versions: counting a process as failing wherever it had crashed failed a job with a limit of 1 whose processes had just moved to the one
good agent. Trying agents with a penalty without a bound took 5,995 starts to fail a broken program on 40 agents, against the test's limit of 3,840.

A standby had a lease of its own, and gave it up after 10 s without a call. Both are gone: a replacement would repeat the same computation, later.
A standby ends when its machine is silent or blamed, or at the job's `progress_timeout`.

## Measurements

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
The rate is now a mean over 4 s. That has not been run on separate machines.

With 800 agents on one machine whose cores were saturated, agents that were only starved of CPU were blamed, and 34 to 135 survivors restarted.
Reports of worker machines are now ignored while the timers of most agents are 10 ms late. That run has not been repeated.

## Size

| | Before | After |
|---|---|---|
| Constants of health, probes, evacuation, quarantine and the silence rules | 38 | 19 |
| Lines of those, the scheduler, leases and standbys, without tests | 2,493 | 2,621 |

The lines did not shrink. The scheduler and the state lost 170, but probing by every agent, and the cover, cost more than the rules that they replace.
Some constants became multiples of the probe interval or its window, and are not counted.

## Not built

A blamed machine is not asked to checkpoint before its workers move. With loss or a small MTU it could not send the checkpoint. With a few
broken links it could, and the move would then save a replay of up to the replay budget.
