# One tick for each machine, and two home servers

## Problem

Supervision had grown one mechanism at a time, and each had its own timer.

- An agent sent five answered TCP heartbeats a second to each of the five control servers, a probe of 9 KiB five times a second, a link report twice, and a route query to every control replica
  with each report of its checkpoint store. With 1,600 agents and no job, the control leader had 36,700 packets/s, a follower 30,400, and another server 1,800.
- Each worker of a job with standbys sent 3.3 heartbeats a second, and its shim read `/proc` five times a second to find a hung agent.
- Overload added traffic. A leader that was 250 ms late made every such worker broadcast, one that was 1 s late quadrupled the renewals, and lost probes multiplied the probe rate by 12.
  Every prober also repeated its probe of a slow server in every other turn, so all of them ended up at that server.

## The agent and its shims

| Option | Judgement |
|---|---|
| Longer intervals | Tried before. It delays the detection, which is the purpose. |
| A monitor process for each machine | Not built. It must outlive the agent, know the workers, and be watched itself. |
| A counter in shared memory | Not built. Somebody must still poll it. |
| A `timerfd` that the agent restarts and the shims sleep on | Chosen. One system call in each tick, and the kernel is the monitor. Dead, stopped, blocked and spinning agents need no cases of their own. |

A starved agent now wakes its shims too, where the old monitor excused it. Electing one shim for that case was designed and dropped: a shim needs two handshakes, and keeps its connections for 10 s.
That estimate forgot the scan of all processes for a stopped descendant. I skipped it only while the agent is runnable, and on a machine with thousands of workers the remaining scans were a collapse of their own.

## Heartbeats

| Option | Judgement |
|---|---|
| Homes send only changes | Not built. A new leader, or one that has lost a message, then needs a second protocol to catch up. The whole list of 90 senders has 1.4 KB. |
| A machine is silent when no report lists it, as before | Wrong with two receivers: the failure of both would look like that of the machine. |
| A machine is silent when a home says so | Chosen. It also replaces the warm-up of a restarted server, and the flag for a complete report. |
| Both homes answer each heartbeat | 15 wake-ups a second instead of 10. They now do only for 6 s after a loss. |
| The renewals of workers travel in the tick | Not built. A renewal must show that the worker itself reaches a server, and must outlast the agent. It would also wake the agent up to 8 times a second. |
| Reports of checkpoint stores travel in the tick | Not built. They need the plan of the leader as their answer. An idle store now reports only changes, and a busy one still costs the leader 3 packets/s. |
| A new leader counts the silence from before its election | Refused, although homes now know it. It would save the time of an election, and fence a rack that is cut off for 10.3 s, which survives today. |

A former home keeps reporting a growing silence. The leader ignores a report that is a whole timeout behind what it knows, so that home is no witness when the new ones fail.
A new leader knows nothing yet. Seed 358 led to that case: an agent leaves a home during an outage of the control shard, and picks two servers that stay cut off. So a sender now tells a home that it leaves.

Changing homes is itself a load, and two first versions had that loop. One searched for a forwarding home in every tick, so an outage of the control shard would have listed every agent at every server.
The other took late servers for dead ones. Now a sender leaves one home a second for the first reason, and after a late reply it waits five times as long. Both were found by reading, not in a run.

**The first version fenced survivors earlier in one case.** An agent that alone is cut off still restarts its watchdog, and its workers no longer send heartbeats, so hot standbys replaced them. I had judged that unrealistic,
and had loosened the invariant of the simulator. A second reader objected. Such an agent now lets its watchdog expire. Other jobs are left out, because an outage of all servers would start a thread in every shim.
That still missed a worker with another network than its shim, so a worker with hot standbys renews each second, and a promotion waits 1.8 s after the last renewal from its machine. With the usual
2 s, that wait would have exceeded the target of 3 s. The invariant of the simulator is the old one again. One lost renewal could still promote the standby of such a worker. So it repeats a renewal that is not confirmed within an eighth of the interval, once. Sending each to both servers would double their cost, and waiting for two would add a second to every promotion.

## Probes

A heartbeat is a sample of delay and loss, so an agent needs a full-size probe only for what a small datagram cannot show. It sends one a second instead of five. The search for loss at 6 and 12 times
the rate is gone, for servers too.

Ten samples a second are too few for a loss of 10%: both links have one in 42% of the windows of 2 s, by calculation, and blame needs over half. A longer window would blame a machine for one short outage.
My first answer, to count a repeated loss for two windows, showed such a loss in only 60% of the reports, and inflated its share. Now a machine with three separate losses, each within 6 s of the last,
reports all its samples of 16 s. It is blamed until 6 s after its last loss, instead of 2 s.

A broken link that no worker uses is found after up to one second for each server, five times later than before. The rule for an agent whose heartbeats arrive without its reports is gone, because they are one message.

## Results

Release builds on 16 cores of a virtual machine, in one network namespace, with data in memory. Each figure is one run, of the first version: the later fixes were not measured. Where the old release is 0.7.0, both
ran at the same time, except in the storm.

| | Before | After |
|---|---|---|
| An agent with 8 nearly idle workers, hot standbys, and its shims: share of a core | 0.97% | 0.21% |
| The same: wake-ups a second | 102 | 23 |
| 1,600 agents and 40 servers without a job: packets/s of the control leader; of a follower; of another server | 36,700; 30,400; 1,800 (0.6.0) | 3,160; 1,360; 2,010 |
| The same: cores of the leader | 0.87 (0.6.0) | 0.19 |
| 320 workers with hot standbys, control servers limited to 3,500 packets/s, the leader paused for 0.5 s: silence of the control shard; evictions | 14 s; 3 | none; 0 |
| A rack with the control leader and homes is cut off: the last standby is logged after | 1.21 s | 1.23 s |
| 632 workers finish at once, control servers limited to 4,500 packets/s: silence of the control shard | 20 s | 8 s |

The watchdog alone accounts for the shims: 0.52% and 40 wake-ups before, and none after. The other changes were measured only together.

**The target of 0.1% and 10 wake-ups is missed.** The profile is flat, and a cold wake-up costs about 90 µs on this machine, so the five ticks and five replies alone are near the target. The timer wheel of
tokio adds about four wake-ups a second, because it wakes once more for a deadline that is over 64 ms away. The probe, the report of the store and the check of the directory are the rest.

**The silent control shard at the end of a job,** which [the run at the target size](full-size.md) left unexplained, is reproduced by the last row at a tenth of the size and of the packet rate. The packet limit of the control servers is
reached and stays so. Idle supervision had used most of it. When the leader is late, the traffic of its followers rises to the limit too, which fits the route queries of workers that wait for a commit or a finish.
Those now query every 2 s instead of four times a second. That change was not measured, and the packets were not broken down by message.

**Open.** Of 124 seeds of the stability class, 2000000196 failed with the first version: a machine that is throttled to 10 kB/s keeps its lease, its blame comes and goes, and its stalled worker stays. The old probes,
at 45 kB/s, probably choked such a link until the lease ended. That is a guess, and the seed was not run with the old code.
