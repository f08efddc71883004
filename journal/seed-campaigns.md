# Seed campaigns

## Problem

Only 5,548 seeds had run on the code of 0.2.0, and 6 had failed. A release needs 100,000, on a machine that others use too.

## The speed of the simulator

The profile is flat. The allocator has 10%, nearly all of it one cache miss on its free list, copies have 5%, and no other function
has 3%. The simulator's own code and checks have under a tenth, so there was nothing to gain from checking less.

| Build, with all assertions | CPU time of seeds 5000 to 5039 |
|---|---|
| `--profile simulation` | 36.0 s |
| The same with thin LTO, `-Ctarget-cpu=native` and a profile of 101 other seeds | 22.3 s |

Both ran at once on a loaded machine, once. The three changes were not measured apart. The second build takes 25 minutes of CPU, so it pays
from about 5,000 seeds on. It follows the recipe for a profile-guided build of the server.

## What the seeds found

**An old disk with an earlier replica stopped the control shard** (1000001595). The disk of the founder was restored to when it held
replica 1, although the membership now had replica 13 on it, and all servers then lost power. The two other voters needed one more
peer to store their marks. Replica 1 answered their requests to replica 13, and said that it had yet to store them, but never handled
such a request. Only a cluster map would have deleted it, and that needs a control leader. A replica with another id now answers as
an absent one does. The seed no longer fails on any recent commit, so the proof is
`old_disk_with_an_earlier_replica_does_not_block_the_other_voters`, which failed before.

**A slow follower cost a tenth to a fifth of the speed** (2000000044, 2000001058, 2000001067, 2000002030). Blame had moved its leaders
within 4 s, but a third of the fetches of its shards still went to it. A fetch that takes 450 ms does not fail, so no client learned anything.

| Option | Verdict |
|---|---|
| Each client avoids the servers that it has found slow | Not built. Each of 6,400 workers would have to delay the job once. |
| The leader announces which followers to avoid | Not built. It needs a new field in every route, and a hysteresis for servers with loss. |
| Every fetch tries the leader first | Not built. A value that thousands read would have one source instead of three. |
| **The chunks of a take are fetched from the leader first** | They have one reader, and the chunk shards spread them. All four seeds pass. |

Reads and replays still use every replica, so a job that reads large values every step is slowed by a slow follower.

**A read-only replay reported a false divergence** (variation 104 of 1000010542). It had the groups of its process as of its open, and
a log that it gathered later. It now asks again before it reports one.

**Uniform loss moved a survivor** (1000010542), and **an eviction could not reach its server** (10006670): see [blame](blame.md). The first
failed in 2 of 180 variations. With a faster search for loss that was about to land, it failed in 30 of 100. Variations of one rare seed
measure such a change in two minutes, where a campaign would need hours.

**A leader with a disk of 200 ms left the job 42% of its speed** (2000003164, 2000003189, 2000050129). A leader applies only what it has synced, and gave up its
shard only when it was a second behind. It now also does when every entry for 3 s has reached its disk 100 ms after the commit, and a preferred leader
returns only after an entry that it has synced in time. Blame by the sync latency of servers was not built: under overload the longest queue forms at one
healthy disk. A comparison within one shard costs a wrong guess only a transfer of the leadership. The three seeds pass.

**A partition of 4.4 s moved a survivor 8 s after its end** (12005667). Connections kept failing for 2 s after the partition, each failure postponed
the next probe by a second, and a delayed report added the rest. Only the first failure after a probe now starts that pause. Any change shifts such a
coincidence, so the test is `late_failures_of_connections_do_not_prolong_an_outage`.

**A full server gave up one replica after another** (2000003038, 2500000010), each before the space of the last had returned. In the first seed a disk
that takes 1.1 s for each job was full of garbage, and was emptied in 8 s. In the second a healthy server gave up three replicas and at once got three back.
It now waits after each replica for as long as its cleaner needs. Both seeds and two variations of each pass.

**A machine with a link of 10 KB/s was never blamed** (2000004056, and two of its three variations). Its own probes filled the link. A heartbeat passed every few
seconds and renewed the lease, and the reports that named the fault were lost. An agent that is heard, and whose reports have stopped, now has slow links, unless its
last report showed saturation. Six of six pass. Repetitions of probes still have no common limit, which would be the better fix and changes the timing of all evidence.

**An idle machine was blamed for an unreachable server** (500025133, 500026886). The machines of one rack are one witness, so the greedy cover took the
idle ones first, which cost nothing, and then the server. A new process was placed on such a machine and moved at once. The cover now drops each worker machine
whose links its servers explain.

**Two checks were wrong.** In 1012003091 the new resident tuples were the same in the changed program, which the simulator expected to diverge at any put.
In 1000000532 the check of P6 did not know of a new rule. When the hold after a resume stalls for lack of slots, a held worker yields its slot to a process that has
yet to check its log. The check now excuses a worker that has been held for 27 s, while another process lacks a worker.

## Delay and throttling in the harness

The kernel has no `netem`. The harness routes the packets of a machine through a TUN device and writes them back 100 ms later. That needs
a routing rule before the table of local addresses. Without `src 127.0.0.1` in the route, clients with an unbound socket could not connect
at all, which looked like a control shard without a leader.

## A machine behind a policer

A worker machine that was limited to 2 Mbit/s was never blamed, and its puts took 67 s. That also failed one of three one-hour runs. The limit is a
token bucket without a queue. Smaller packets kept it nearly empty, so the probes of 9 KiB passed, and the packets of an upload, with up to 64 KiB, did
not. The client took each stuck connection for the end of an outage, opened another and began the upload again.

| Change | Longest call of each run | Machine blamed |
|---|---|---|
| None: one limit for the agent, and one for its workers | 67 s | no |
| One limit for the whole machine, which is kept | 66, 31 s | no |
| Packets of 9,000 bytes in the harness | 7, 10, 3 s | yes |
| `TCP_MAXSEG` of 8,960 on every connection | 113, 31, 58, 45 s | no |
| A link is overdue while the connections of one upload keep failing | 9, 8, 27, 9 s | in 3 of 4 runs |
| **It is overdue for 16 s once an upload has failed again after a probe had passed** | 8, 17, 15, 15, 11, 9 s | after 10 to 22 s |

The third row was on main for an hour, on the wrong ground that no link has such packets. A policer sees them before segmentation on any
Ethernet, and InfiniBand has them on the wire. It changed the test and hid a real fault. The fourth fails because the kernel still sends several segments as one packet. In the
fifth, a worker is stuck on one link at a time, so the evidence named one server after another and seldom the machine.

In three of the last six runs one server lost its leaders first. A download that starves is still no evidence, because only its sender sees the retransmissions.

## The last campaign

It is short of 100,000 seeds, and no single commit has more than 31,200. The machine was shared, and each fix started a new count. No seed lost data or
gave a wrong answer. Each cell has the new seeds of a class, and in parentheses those that failed.

| Commit | protocol | features | stability |
|---|---|---|---|
| de86805 | 13,000 (0) | 6,000 (0) | 140 (1, fixed) |
| 37dce83 | 22,000 (2, fixed) | 9,000 (1) | 200 (0) |
| c1fb078 | 7,000 (0) | 3,000 (0) | 60 (2) |
| 2c4689c | 1,000 (0) | | 24 (0) |

Before it, the harness ran each of the eight impairments on one worker machine, seven on one server, and 15 pairs. All passed, and the longest call took 36 s.
Those runs had the throttle with packets of 9,000 bytes.

## The open seeds, run again

A seed repeats its run only at its own commit, so each was run with variations, at d9d29ff.

| Seed | Earlier failure | Variations (failed) | Verdict |
|---|---|---|---|
| 2500001207 | A server that was cut off for 4 s copied 1.6 times what it had missed. | 2 (0) | The check was wrong. |
| 2500001206 | 85% of the speed beside a disk that takes 1.1 s. | 4 (1) | Cause found, and open. |
| 1500014646 | A stall in an `alltoall` of 660 KB, with two servers `Depleted`. | 30 (0) | It no longer occurs. See below. |
| 2000050108 | A throttled server copied 1.7 times what it had missed. | 2 (0) | It no longer occurs, and was never explained. |
| 2000001058, 2000001067 | 81% of the speed beside a lossy or stopped server. | 2 each (0) | The slow follower above. |
| 4088122, 4092607, 4097373, 4099562, 5015390, 5015483 | Stalls with a full disk or one broken link. | 30 each (0) | They no longer occur. |

4088122 and 5015390 were never explained. Both have one replica and a broken link of one machine, as 4099562 has, whose
[cause is known](data-movement.md#full-disks). 4092607 no longer draws a quota, so it shows little.

**2500001207** still failed with 649,112 bytes against 412,376. Its log shows a catch-up of 57 KB. Another 565 KB were one new replica, which the server took
over from a destroyed one 30 s later. The limit for one server now leaves out the shards that it takes over from another lost server. The limit for the whole
cluster still counts them.

## The last seeds of 0.4.0

At 64e1fba6, none of 4,600 new seeds failed: 3,000 from 8100000, and 800 each from 1008100000 and 3008100000. The stability class was not run.

At 0acfcacd, one of 7,500 new seeds failed: 4,500 from 8200000, and 1,500 each from 1008200000 and 3008200000. That was 1008200979, in which [a hold ended early](bugs/hold-ends-before-abort-is-checked.md).

Of 20 stability seeds from 2000900000, just before ba696a7a, 2000900003 failed with 78% of its speed beside a full disk. It was not traced. Its other 15 variations passed, and all 16 did at e03186ec.

## The last seeds of 0.5.0

At 65f1c383, none of 3,600 new seeds failed: 500 each from 9300000 and 1009300000, 200 from 3009300000, and the same at offsets of 1,000 and 2,000.
The stability class was not run. 1008300716, one of 400 earlier seeds, failed because [the check was wrong](bugs/checker-forgets-a-program-failure.md).

On the same commit and 32 cores, `rack-failure --processes 6400 --servers 20 --rate 95000 --warmup-seconds 24 --seconds 110 --fault-second 15` recovered under
load in 57.2, 46.3 and 41.9 s, and no survivor restarted. The virtual processors waited for their host for 46 s in the first run, and for 2 s in the others.
The third had a `survivor_throughput_ratio` of 0.77 instead of 1.06 and 1.07, and a client waited 5 s for the control leader. That was not traced.

## The last checks of 0.6.0

At e2ef1802, none of 13,500 new seeds failed: 1,500 each from 9400000, 1009400000 and 3009400000, and the same at offsets of 2,000 and 4,000. At 207c329a, none of 5,400
failed: 600 each from 9500000 in the same way. The stability class was not run.

At fba5f3bc, the same `rack-failure` command recovered under load in 56.2, 53.6 and 46.1 s, and no survivor restarted. The virtual processors waited for their host for
95, 21 and 5 s. The longest calls of survivors took 11.6, 4.8 and 3.5 s.

At 2113d086, suspended Python jobs with further handles and child jobs were upgraded from each of the six earlier releases. Each worker was then killed once, and none of
about 3,800 results for each release was lost or doubled.

## The causes of the remaining failures

| Failure | Reproduction | Cause |
|---|---|---|
| 2000000029: healthy servers are bypassed as `Full`, long after an overload. | 2 of 6 variations | [Snapshot chains grew without limit](bugs/snapshot-chains-grow-without-limit.md). Fixed. |
| 7200000025: a worker is replaced without a cause that the checker knows. | 2 of 560 variations | The check was wrong. The worker had borrowed a slot in a stalled hold, and returned it within a second, before any new call. It is now excused if it started where a held worker was evicted, has made no new call, and is replaced when the hold ends. A second model found that a first version required neither the eviction nor the end. |
| The harness, seed 311 with `--servers 5 --agents 5 --standby`, at de86805: a standby replaced a live worker, whose agent was dead while a server was partitioned. | | [That server swallowed its heartbeats](bugs/heartbeats-lost-at-faulty-servers.md). Fixed earlier. |
| `consumer_with_large_checkpoints_drains_the_backlog_of_many_producers` deadlocked once, at a load of about 150. | | CI later had the same deadlock: [puts took the room of the checkpoint](bugs/checkpoint-room-deadlock.md). Fixed earlier. |
| In that run, one client of `connections_leave_descriptors_to_the_logs_of_a_server_with_many_threads` got an error that did not name the descriptor limit. | none in six runs | Presumably it completed no handshake before its deadline, and so got no refusal. The test [already allows for that](changed-tests.md). |

## Still open

- 1000000285 at cd432d4c, and just before it: the job never ends, and no answer is wrong. The only agent is drained at second 20, stops at 39, loses its lease and registers again at 76. The resumed job
  then gets no assignment. The agent may still be draining after the simulated operator has stopped looking for a drain, but that was not shown. At 19ba1f68, 100 variations pass.
- 5000033047 at 63dca206, and none of 12 variations: the job never ends, because two shards have no leader from second 6 on. One of three servers returns with an old disk and is retired, and the
  other two are superseded before those shards elect a leader. They then wait as unverified, and log that `status` has the command that continues. No answer is wrong. It resembles the
  [block without a proof](exclusions.md#what-still-blocks), but that was not shown. Replication and storage have not changed since d6af04a5. Seed 357 later showed
  the same symptoms, and its [causes are fixed](bugs/token-lost-beside-retired-voter.md).
- 5000055000 at 6c104ebe, and none of 8 variations: a server reboots 5 s after another has died, and stays unverified. It had excluded the dead one in three shards, and not in the fourth.
  A later reading of its log found that the fourth still had an exclusion of that server from 36 s earlier, which the follower had never ended. A superseded process had since retired that replica
  in memory, which at that commit discarded the token. So no proof was possible. The discard is inferred from the code. [It is fixed](bugs/token-lost-beside-retired-voter.md), and so is
  [the exclusion that outlasts the silence](bugs/reboot-beside-hung-disk.md). The seed passes at 327fb7b9, with another schedule.
- 52177 at 919c1b98, and 7 at a commit of that day: the same block. One replica of a shard is retired for an old or damaged disk while the other two reboot, and they wait for it although its server runs.
  Only the logs were read. They too resemble seed 357.
- 1000053087, also at 327fb7b9: a worker is killed 4 ms after its start, before its `open`, in a resumed job with five workers and three slots. No work is lost. The simulator finds no cause;
  the lending of slots is the likely one. At 19ba1f68, 2 of 100 variations fail so. In both, the victim has never opened, and an awaited worker starts on its agent in the same instant. That is a loan,
  which the check excuses only after an `open`. The check is unchanged. Variation 59 fails so at 702568c9: three workers without a log get the slots, and one lends its own 4 ms later.
  4b7e160a excused each worker that starts behind the closed barrier while another process lacks one, and was reverted. A second model found that it excused any end of nearly every resumed worker for 5 s.
  A strict check would excuse only an unopened worker whose end the control state shows as a loan.
- 2500001206 is [fixed since](slow-disks.md). Beside a disk that takes 1.1 s for each job, one of four variations has 88% of its speed, where 90% are required. The server gives up its leaderships within a second,
  but frees files more slowly than it writes them. In one trace its chunk log grew from 4.4 to 6.2 MB with 3.1 MB live, and 1.5 MB only waited for their removal. The job
  then stands still for 3 to 7 s, until the server is bypassed. Just before d9d29ff, two of four variations had 68 and 82%; those were not traced. No run lost data or restarted
  a worker without a cause. An earlier bypass would be speed work, and was not tried. The healthy server that this seed also bypassed had the growing tuple log of 2000000029, and is no longer bypassed.
- 1500014646, in 1 of 60 variations: no member can checkpoint inside a collective, and this `alltoall` has N(N-1) messages, with 660 KB, where the scenario allows for 2(N+1).
  The quotas are 2 to 4 MiB. One server stayed `Exhausted`, and was not bypassed because another was at `High`. That is the known issue of a step that exceeds the remaining room.
  A bypass at that level would cost a copy, and was not tried.

With refused puts in order, 2500001206 still failed in 3 of 8 variations, with 85 to 88% of its speed. 1500014646 failed in 1 of 60 at one commit, and in none of 120
at a later one. 2000900003 passed all of four variations. `test_open_simulator_seeds_pass` runs the first two, and is expected to fail. So is
`step_exceeds_free_space.py`, in which such a step stalls on real servers.

## One hour of the harness

| Commit | Seeds | Faults in each | Result |
|---|---|---|---|
| 9b88d96 | 211 with standbys, 212, 213 | about 500 | 212 had two calls of 65 and 66 s on an impaired machine; the others passed |
| de86805 | 311 with standbys, 312, 313 | 519 to 537 | 311 restarted one survivor; the others passed. The longest recovery took 40.5 s, and the longest call 12.4 s |
| bf3881b6 | 117 and 311 with standbys, 312, on an overloaded machine | 519 to 553 | All three failed, only for calls of 66 to 73 s of [cut-off workers](bugs/isolated-worker-never-moves.md). No survivor restarted, and the longest recovery took 41.5 s |
| e03186ec | 117 and 311 with standbys, 312, at a load of up to 570 | 523 to 553 | All three passed. No survivor restarted. The longest recoveries took 42.0, 40.4 and 39.9 s, and the longest calls 42.0, 15.7 and 39.9 s |
| e03186ec | 311 with standbys, five servers and five agents, for 55 minutes | 474 | Passed. The longest recovery and the longest call took 39.8 s |
| e2ef1802 | 117 and 311 with standbys, 312, at a load of up to 190 | 523 to 559 | 117 passed. The others [moved 1 and 10 survivors](bugs/healthy-machine-loses-stalled-workers.md), and violated nothing else. Their longest recoveries took 41.0 and 40.5 s |

## The seeds of 0.12.0

At 131d0fab, two of 2,740 seeds failed, and no answer was wrong. They were 1,200 from 12000000, 480 each from 1012000000 and 4012000000, 144 from 3012000000,
200 each from 5012000000 and 6012000000, and 36 stability seeds from 2000000000. The first failure is open.

- 1012000133, and none of 60 variations: the job never ends beside a full disk. The simulator is wrong. It drains the only agent, and draws 74 s for that, which outlasts
  the 60 s that a stall may take. Healing does not end a drain. A limit of 40 s in 4b7e160a was reverted, because it removed the long drains of all seeds. The stall should instead not count while a drain leaves no agent. 1000000285 had the same symptoms.
- 12000785: a healthy worker is moved (P6). The only server loses its power at about second 43, and all datagrams are lost. From second 50.5 on the link of one agent counts as
  `Unreachable`, and it is blamed at 55. [A lost fetch had a timeout of 30 s](bugs/failed-connections-raise-fetch-timeout.md). None of 700 variations fails, and none of 700 at 81579a27, so the comparison does not show whether it is new.

At 702568c9, none of 1,282 new seeds failed: 600 protocol, 240 features, 200 streams, 100 each of gangs and supervision, 40 limits and 2 stability, in blocks from offset 13000000 of each class.
With only the fixes of the fetch and the joining member, and the reverted 4b7e160a, none of 290 failed: 160 from 13100000, 50 from 1013100000, 40 from 4013100000, 16 from 5013100000 and 24 from 6013100000.
