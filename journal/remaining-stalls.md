# Stalls that the simulator had exempted

## One full disk among three

A full server was evicted only if three others had room for its replicas. With three servers, its pressure therefore
refused every put, although a majority could write. Only the last option was built.

| When to continue on two copies | Judgement |
|---|---|
| The majority is below `Full` | One of three equal disks always fills first, so every backlog would cost a copy. |
| The majority is `Normal` | A later backlog ends the eviction. The full disk is `Depleted`, and refuses the checkpoints and covered puts that would drain it. |
| **Its capacity is under 3/4 of the majority's, or under 9/10 while it is `Depleted` and they are below `Full`** | Capacity, the used plus the available bytes, falls when another program fills the disk, and not with a backlog. |

The first version evicted any `Depleted` server. With a broken link between the other two, that left no majority, in 1 of 45 seeds
with small quotas. Hence the 9/10, and the condition that the others reach each other.

A much smaller disk looks the same as a filled one, and is evicted too. One server with a lower memory limit still slows the producers.

In 60 seeds with as many servers as replicas, 50 reached the fault, and none stalled. On real processes, 1,500 puts of 30 KB
across the fault took 11.4 s on three servers and 9.5 s on five (one run, unoptimized, on a busy machine).

## A lost reply to `finish`

A worker that is cut off after its `finish` commits is not moved, because its process has finished. Killing it loses the results
that it writes afterwards, and ending the job without it reports success before they exist. So the worker repeats the call through
the socket of its agent. The agent gives up 3 s after the last repetition: a request that outlived its worker could finish the
process of servers that were restored from a backup. On real processes the whole test takes 3.8 s.

An agent without peer checkpoints has no socket, so the simulator keeps the exemption for that setting.

## Jobs that were slow, not stalled

Three seeds exceeded the 300 s limit, but no gap between two calls was longer than 19 s. Puts stayed at a median of 0.2 to 0.4 s,
while polls came to take up to 23 s. The first guess was payload reads behind the scrubber, because all three had no cache and 30 ms disks.
They also had no checkpoints and `TupleLimits::TINY`, which drops indexes often and rebuilds four records per commit. Pinned
records counted toward those four, so each rebuild took longer than the last.

A step now inserts as many live tuples as before, but may scan 16 times as many records. In 16 seeds of that kind, the old
step failed one, and the other 15 took 0.6 simulated hours. The new step failed none, and all 16 took 0.3 hours.
The time of a production step that scans 524,288 pinned records was not measured.

## Servers restored from a backup

An agent now applies a list with its own version, and takes a lower epoch or a reused process id as proof of a restore.
It thus also kills a worker that makes no call, and so never runs [its own check](restored-backups.md).

## Shards with one replica

Such a shard has two voters while it moves. A voter that was evicted as full dropped every entry, its own removal too.
It now drops entries only among three or more voters.

A machine that could not reach the first of two servers renewed its lease through the second. It could not fetch assignments
or open processes, and only reports of open processes caused a move. The reports of its agent now count too.
Of 100 such seeds, 3 stalled before and 1 afterwards. In that one, the moved processes keep returning to the same agent.

## A broken link between two servers

No server was evicted, because one observer is not enough. But the control feed and chunk releases travel between leaders,
so nothing was freed, and small quotas filled: 3 of 70 such seeds stalled. Ignoring the pressure of a follower that
campaigns was a wrong guess, and changed nothing. Evicting the end with the higher id fixed two. In the third, one end
led the control shard and got no heartbeat from the other, so it now gives up its own leaderships if a third server reaches that one.
That had no effect at first, because a minority of the two servers that it heard is none. With the third counted, none of 140 seeds stalled.

## Four of 100,000 seeds

| Seed | Cause | Fix |
|---|---|---|
| 3040282 | The isolation report of a moved worker lived for 6 s, and its incarnation lasted until the next open. So the replacement was killed on a healthy machine, which was quarantined. | Only an open process is moved for its own report. |
| 3003820 | A process had failed on one of two agents, and the other was isolated. An evacuation counts no failure, so the isolated one always looked better. | An evacuated agent counts as a suspect. |
| 3066018 | A finished process ran on a machine that reached one of two servers. Its agent kept its lease, but could not report the exit. | After two leases, its finished processes end as on a lost machine. |
| 3014434 | A liveness report arrived seconds late and replaced a newer one, so a healthy machine got standbys. | Reports are numbered. |

The first guess for the last seed was that the agent knew no route for its heartbeats. A fix for that made the seed pass, but only because
one more message shifts every later random draw. A log line, which shifts nothing, refuted the guess. A seed that passes proves a fix only
if the fix leaves the run unchanged up to the failure.

Seed 4084186 showed that successive standbys of a process share an incarnation, so the outage reports of an isolated one moved the
promoted one. A standby now reports anonymously.

## A job that failed in minute 58

In a harness run of one hour, the command failed on one machine, and so did the job. Its coordinator had been blocked in its first call
all the time, so its counts were never reset, and kills had made suspects of the other two agents. With no alternative left, three
crashes on one machine reached the limit. A crash is now compared only with crashes elsewhere. Twenty runs of 7 to 10 minutes had passed:
they do not replace a long one.

## Still open

Of seeds 4000000 to 4099999, three fail. None lost data or gave a wrong answer.

| Seed | Symptom | What is known |
|---|---|---|
| 4092607 | Redundancy is not restored. | 3 servers with small quotas. One stays evicted long after its disk has space again. |
| 4097373 | A stall with a full disk. | 3 servers with small quotas. A put never completes. |
| 4099562 | A stall with a broken link of one machine. | One replica; a second server is added and the first drained. Seed 4088122 stalled after the same two steps, in a build with other timing. |

These three and seed 5015483 are explained in [data-movement.md](data-movement.md#full-disks).

With the last two fixes, 26,250 seeds from 5000000 on had two stalls, which were not examined: 5015483 with a full disk, and 5015390 with
a broken link of one machine.

A harness run of one hour with standbys (seed 117, 5 servers, 609 faults) had one `no_survivor_restart`. A killed machine returned
after 2 s and restarted a worker, and 0.1 s later a new standby replaced that worker. The machine was probably still suspected.

The last audit reported one survivor restart, which is an error of its check. The process in question was a standby that was withdrawn
after 0.25 s, before it had opened, so its history has only a start record and does not mark it as a standby. The check is unchanged.
