# Slow is not dead

## The problem

Release 0.9.0 took a slow link for a dead one, and answered with more traffic. 96 puts of 4 MB [collapsed](bugs/burst-of-large-puts-collapses.md) a healthy cluster. With 6,400 workers and two servers capped at
520 Mbit/s, the loss of a rack took 122 and 159 s instead of 12.5 s. The simulator has its own model of the queues, and saw none of it. So the tests now include real processes behind capped links, and the
replication tests have a link whose connections share its rate as TCP does.

## What each change gains

These figures are those of a prototype on one busy machine with capped links, mostly one run each. *Evicted* runs forced the eviction of a capped follower, before another server and a process were lost.

| Change | Its own effect |
|---|---|
| Lanes | Alone, the burst takes 4 s instead of over 75 s; the evicted case still fails. With 96 `put_many`, the third lane turns 7 lost leaderships and 6 s into 0 and 4 s. |
| A window in bytes, and empty probes | Alone, it ends the duplicates, a third of the traffic of a slow follower, but both cases still fail. With lanes, the evicted case takes 12.5 s. |
| The lag limit lasts while entries are in transit | Not evicted: 23.6 s without the limit; 13.8, 20.3 and over 30 s with its old timeout of 500 ms; 6.0 to 11.8 s with the new one (4 runs). |
| Priority for blocked shards | Evicted: 14.5 and over 30 s without it, 3.8 to 10.5 s with it (5 runs). |
| Fences pass uploads | Unclear. A recovery beside 192 puts at 300 Mbit/s took 12.6 s without it, 5.0 and 6.0 s with it, but 6.3 s with lanes alone. |
| A small read before a refused upload is repeated | Uploads after the loss: 92 to 136 MB/s without it, 39 to 57 with it. No gain in recovery time where the link of the clients is free. |
| Arriving bytes restart timeouts | A replay: 54 s and 393 MB become 21 s and 79 MB. |

With all of them, the prototype recovered the 6,400 workers in 13.2 s (one run).

## Results

Three servers had capped links with queues of 10 ms, on one busy machine, with a debug build. *Use* is the useful bytes over what the links carry in that time; packet headers limit it to 0.96. Each figure is one run,
some of them before the last changes below. No worker was restarted, and no server exceeded 610 MiB.

| Burst | 100 Mbit/s: use, bytes | 1 Gbit/s: use, bytes |
|---|---|---|
| 96 puts of 4 MB, or 16 MB at 1 Gbit/s | 0.77, 1.03 times | 0.90, 1.01 |
| 96 `put_many` of the same sizes | 0.87 and 0.89, 1.06 and 1.04 | 0.80, 1.03 |
| 48 checkpoints of 8 MB, or 32 MB | 0.86, 1.02 | 0.85, 1.01 |
| 96 `read_all` of 12 MB | 0.86 to 0.88, 1.09 to 1.12 | 128 of 64 MB: 0.91 to 0.95 |
| `job resume` of 768 MB, or 1.5 GB, with the start of the workers | 0.88 and 0.77, 1.04 | 0.63, 1.01 |

With six servers, one of them capped below its share, a process resumed 6.5, 9.8, 11.3 and 12.0 s after the loss of another server. Release 0.9.0 had not in 30 and 40 s; the prototype took 5.5 to 7.3 s.
Placements are random, and the difference was not examined. No run was made on separate machines.

Uncapped, the release builds differ by less than the noise of that machine, which was large. The runs alternated.

| Benchmark, operations/s | 0.9.0 | With these changes |
|---|---|---|
| `put-take`, first series | 27,400; 20,100; 25,700 | 5,000; 47,000; 30,000 |
| `put-take`, second series | 37,400; 31,400; 37,500; 58,200 | 49,800; 51,200; 50,100; 34,000 |
| `large-values` | 632; 1,139; 993 | 886; 982; 1,076 |

The run of 5,000 is unexplained, and did not recur. In the second series the servers used 2.19 to 2.31 times the processor time of the generators with 0.9.0, and 2.22 to 2.32 with the changes.

## Links that lose packets

With 96 workers on links of 100 Mbit/s and queues of 10 ms, TCP loses 3 to 7% of its packets, and pauses for seconds. That showed three more faults. Each row adds one change; the figures are from debug builds.

| Change | 96 `put_many` of 4 MB | 96 `read_all` of 12 MB |
|---|---|---|
| None | 25 and 73 leaderships lost, a server blamed | 58 and 31 lost; 1.45 and 1.40 times the bytes |
| Moving bytes and back-pressure restart a probe | 0 and 0 | 23 and 23; 1.30 and 1.34 |
| The connections of heartbeats do not double their retransmission timeout | 0 and 0 | 0 and 16; 1.34 and 1.40 |
| That timeout is 50 ms, which needs Linux 6.15 | 0 and 0 | 0 and 0; 1.37 and 1.36 |
| A transfer may pause for twice its age | not run | 0 in three runs; 1.09 to 1.12 |

With 200 readers, and one such link for three servers, leaders change within 20 s also with the timeout of 50 ms: `test_link_that_hundreds_of_connections_congest_changes_no_leader` is expected to fail.

The duplicates were first taken for an effect of the elections, and stayed without those. A fetch was sent again after any pause of 750 ms. A fixed longer timeout would have delayed every survivor whose server dies.

## What failed

- Renewing an upload permit while bytes arrive changed neither time nor memory, and did not end the burst.
- A window that sums the log leaks, because the log drops entries that are still queued. Hence `AppendWindow`.
- Priority for every late follower let a slow *leader* starve the other replicas of its healthy followers. Hence `has_few_late_followers`.
- A plain lag timeout of 3 s fails the test of a stalled disk. The commit index of the follower tells a slow link from a slow disk.

## What the prototype lacked

| Gap | Decision |
|---|---|
| Heartbeats no longer test the connection of the entries. A leader whose large packets are lost kept its term, and an eviction cannot help, because a transfer needs those entries. | It steps down after a failed connection. A timeout of its own would end every term on a link that is slower than that timeout. |
| The priority used a spare field of heartbeats. | Two messages of wire version 13, which are dropped for an older peer. So they work before `upgrade finish`. |
| A blocking replica that never advanced kept the other replicas of its server behind. | It pauses them only while it receives data. |
