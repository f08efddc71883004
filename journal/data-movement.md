# Data movement that ends

## Problem

On 100 machines with disks 60% used, one silent worker machine led to minutes of copying and to full disks. Four rules fed each other:
two evictions moved a replica; its target was chosen by replica count; the transfer pinned every segment that its sender wrote meanwhile;
and a full server was drained.

A scaled model reproduces it on one 32-core machine, with data in memory: 20 servers, 40 chunk shards, 400 MB live and 14 MB/s of writes
per server, a quota of 1,310 MB, a repair delay of 5 s, and builds that are patched to segments of 2 MiB and to sending 3 MiB/s per log. 24
processes put tuples of 256 KiB and take, and verify, the oldest or a random one. One server is killed and restarted. Each row is one run,
watched for 100 s. The server held 6 chunk replicas.

| Absence, lifetimes | Build | Healthy after | Replicas added; moved for good | Evicted as full | Fullest disk, MB | Growth of the servers that kept their replicas |
|---|---|---|---|---|---|---|
| 10 s, oldest first | 7501a6a | never | 33; 27 | 2 | 1,071 | up to 1.45 |
| | now | 33 s | 6; 0 | 0 | 577 | up to 1.07 |
| | now, 253 chunk shards | 39 s | 39; 3 | 0 | 689 | up to 1.08 |
| 10 s, random | 7501a6a | never | 154; 73 | at least 3 | 1,061 | every server got a replica |
| | now | 34 s | 6; 0 | 0 | 856 | up to 1.04 |
| 4 s, oldest first | now | 15 s | 0; 0 | 0 | 550 | up to 1.09 |
| 45 s, oldest first | 7501a6a | never | 43; 34 | at least 3 | 1,034 | up to 2.02 |
| | now | 97 s | 12; 9 | 0 | 632 | see below |

That last run showed 1.21, but counted servers that had a further replica for a time. A later build repeated the cases and left those out:

| Absence, lifetimes | Chunk shards | Last change | Replicas added; moved for good | Growth |
|---|---|---|---|---|
| 4 s, oldest first | 40 | 12 s | 0; 0 | 1.05 |
| 10 s, oldest first and random | 40 | 35 s, 39 s | 6; 0 | 1.06, 1.05 |
| 10 s, oldest first and random | 240 | 39 s, 33 s | 40; 7, and 37; 2 | every server got a replica |
| 45 s, oldest first and random | 40 | 72 s, 68 s | 12; 10, and 13; 11 | 1.06, 1.03 |
| for good | 40 | 56 s | 6; 6 | 1.02 |

Nobody was evicted, and the load kept 98% of its rate in every second.

After 10 s the server copied 354 MB, of the 460 that were written to its shards until it was current. After 45 s its replacements were
complete, so it was refilled. The same model on a machine with a load of 150 did not cascade: the producers slowed to a fifth.

## Copying without a pin

| Option | Judgement |
|---|---|
| Pin the table and the log for the whole copy | The old design. In a simulated shard of 1 MB with slow reads, the leader's disk grew 2.4 times. |
| Install the state first, follow the log, and fill in the payloads afterwards | It always converges, but a replica would have a durable state without its payloads. That changes the stored format and what a vote means. Not built. |
| **Rounds over the live table, then a snapshot with the last difference** | Within 1.1 times in that test. No stored format changes, and any replica can be a source, because a payload is immutable and its id is never reused. |

Rounds shrink only while a shard is copied faster than it is written, so a log runs 4 at a time and not all 36. A round that does not
shrink by a quarter is the last too: its payloads die as fast as they are copied, so the pinned set is small.

Each round lists the whole table again, because only that frees what was copied and has since been released. A list costs about 11 bytes
per payload. So a round is the last once it copies less than 8 times its list.

Packs go to a table of their own, which the last pass adopts from. Reusing the staging table would have merged millions of rows on the
engine thread after each round.

A request is repeated at the same source, which recognizes duplicates. Sending it elsewhere would copy it twice whenever a disk is busy.

## Cancelling a replacement

The old placement swapped the dead member for the new one. A new control leader could then not tell a repair from a move for balance, and
storing the reason would have changed the control format. Now the replacement is a fourth member, and the dead one leaves when that
votes. A shard with four working members drops the unfinished one, whoever leads the control shard. The same rule cancels a drain.

The wait before a repair is `repair_delay` plus the time of the copy, as in the ski-rental problem. That is 4 minutes at 750 GB, and adds nothing
for a small cluster. A fixed 5 minutes would have left small clusters on two copies for no gain.

A repair goes to the server with the fewest replicas even if that gets all of them. With an empty successor the copy is then limited by one
disk, but spreading it would copy everything twice.

A tolerance of 1/8 for replica counts was tried, so that a few finished replacements would not move back. It left a new server with 16
replicas of 18, and was removed.

## The number of chunk shards

20 servers on separate two-core virtual machines, 3.3 GB each. Four more machines put and take 40 tuples of 1 MiB a second, and small
ones. One server is killed and declared lost. With disks capped at 32 MiB/s the others can spare 515 MB/s. One run per figure.

| Build | Chunk shards | Targets | Repair, capped | Share of the spare bandwidth | Repair, uncapped |
|---|---|---|---|---|---|
| 7501a6a | 40 | 6 | 42.7 s | 15% | 10.6 s |
| now | 40 | 6 | 23.2 s | 28% | |
| now | 160 | 19 | 11.8 s, 13.7 s | 55%, 47% | 3.5 s |
| now | 500 | 19 | 12.2 s | 53% | |

Nobody was evicted, and no sender grew by more than 4%. With 160 shards, five targets got two replicas and decided the time. With 500 they
were even, and no faster; why was not examined. The default is between them: 240 for 20 servers, so that none gets more than two of 36. That
count itself was not timed on separate machines.

The speed has a price on a capped disk. Four processes that were offered 100 small puts a second made 50 to 70 with 160 shards and 35 to 45
with 500, against about 95 during the old repair. Uncapped they kept their rate, and their slowest put went from 17 to 76 ms.

More shards did not slow a recovery: `bench rack-failure` with 1,600 processes took 21.6, 14.9 and 13.8 s with 40, 253 and 500 (one run each).
Every heartbeat reply carries every route, so above 20 servers the default stops growing until it meets 2 per server. Ten GB per shard
would have meant 5,000 shards at ten times the target size; that was not tried.

## Followers that lag

| Case | Cause | Now |
|---|---|---|
| Bulk writes left shards under-replicated | A majority commits without the slowest follower. | A chunk leader holds entries while a follower lags by its share of 64 MiB. With a disk at a quarter of the offered rate, the follower stays current and copies nothing. |
| Calls paused for 600 ms every 5 s after a restart | The follower had its entries, counted as current and was offered the leadership, but had not applied them. | Raft messages carry the applied index. |
| A healthy follower copied a snapshot (seed 2000000142) | One burst was longer than the tail of the log. | A leader keeps the entries of its current followers. |

A limit in time was rejected by reasoning: a follower with a slow sync would have slowed every large put, however light the load. A plain
limit in bytes would stop all writes while a follower makes up for a pause, hence the three quarters.

## Full disks

Three seeds had been left open. A build of 7501a6a with only log lines added showed:

| Seed | Cause |
|---|---|
| 4097373, 5015483 | A `Depleted` server was not bypassed, because that needed a capacity under 9/10 of the others'. Theirs was 1.42 and 1.25 MB against its 1.40 and 1.41: a capacity is the least that any log may grow, and logs share a quota. |
| 4092607 | A bypassed follower was full of payloads that had been released, and dropped the entries that released them. The leader's log still reached it, so it never got a snapshot. |

Capacity no longer decides: a server is bypassed by its pressure alone, once that has lasted. The reason for the old rule was that an equal
disk needs the entries that free it. A bypassed follower is now invited to rounds, which free its payloads and copy nothing.

Each rule was then added by itself to 7501a6a, from a time after the cause had arisen, so that the runs did not shift. The first made
4097373 and 5015483 pass, the second 4092607, and neither the other's.

A full server first gave up one replica at a time, so as not to drain a disk that was only a little too small. On five servers with one disk
taken by another program, its replicas had not all moved after a minute, and that of the control shard never could. A bypassed server that
stays `Depleted` is now drained.

That drain can move the control leader, whose successor took the server for healthy and cancelled the unfinished replacements. Of 16 runs of its test, 2 took 30 s longer
and 2 had not ended after 90 s. A replacement now continues while the server that it replaces is `Exhausted`. That alone made it worse, 7 of 24: the control shard
was left with four members, and waited for the full server as its fifth. A server without room no longer counts toward those five.

Seed 4099562 had no full disk. A process restarted on a machine that could not reach the only data server, and was never reported.

## Descriptors

A server kept 256 descriptors for itself, and counted accepted sockets against the rest. With 32 threads it holds 250 while idle, 141 of them
for event loops. A larger constant would fail at the next size. The kernel gives out the lowest free number, so the number of a socket is an exact
count of everything that is open, and a socket with too high a number is closed.

Reporting refusals in heartbeats was built and removed: `status` is a client, and was itself refused. It now shows that refusal.

## A refusal that stays

`node declare-lost` asks for `--accept-data-loss` after servers were stopped in turn, because the first one missed an election. Comparing only
the term of the last entry with data fixed that. It also made the test of a machine that is restored with its whole disk accept the loss of
acknowledged takes: an old copy that was taken after an election has the same log. The change was dropped.

The two cases have identical disks, so only evidence from outside can separate them.

| Option | Judgement |
|---|---|
| Hand over leadership at a stop, so that all logs end in one term | It removes the symptom for the old copy too. |
| A flag "stopped cleanly" in the data directory | The copy has it. |
| The final marks of the logs in the rendezvous directory | They still match the copy if the original ran again and was killed. |
| A random token in both places, which the next start removes from the rendezvous directory | Chosen. |

The token only backs `declare-lost`, and replaces no rollback marker, because one backup can restore both places. A server that has not been verified writes
none, or a clean stop would make an old copy current. Servers that were killed, and clusters with only seeds, still get the refusal.
