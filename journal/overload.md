# Overload with large tuples, and why 5 TB was not run

With heavy-tailed tuples, 99 servers had carried [222,000 of 300,000 operations/s, and recovered in 24.2 s](where-the-time-goes.md#what-stands-in-the-way). I assumed that retries kept the slow servers slow.
**Removing retries probably helps the survivors, and does not help the recovery.** That seems to wait for a shard whose second copy is dead, and whose third is far behind on a slow server.

## Questions for separate machines

| Question | Answer |
|---|---|
| Do the changes keep slow servers from collapsing? The smallest cluster for that has all 6,400 processes, since their number sets the length of a queue, and 25 servers with the 3,000 calls/s each of the run that failed. | No, see [the runs](#runs). |
| Does a cluster of 1,000 servers start, serve and lose a rack? 200 saturate one machine, so the same machines ran 20 each. | It [starts and idles](#1000-servers). The job did not start. |
| Does a shard that needs a lagging replica recover, once its copy goes first? | No. |
| Only if the first two hold: does one run carry 300,000 operations/s beside 5 TB, on about 1,000 machines? | Not run, and neither was the layout of 99 servers repeated. |

All of it took 150 core-hours, about 45 of them for two runs that errors of my scripts made useless.

## Changes

Each has a test of its mechanism. **Their gains were measured only together.**

| Traffic that an overload added | Now | Cost |
|---|---|---|
| An upload queried its leader after 250 ms. | It connects to the followers after 0.5 s and awaits the announcement, as calls do. A fetch still queries, because it can move to another replica. | Two bulk connections for a slow upload. |
| A connection that had retransmitted twice was replaced, together with its upload, as soon as a probe connected. Behind a long queue both always happen. | It stays if it has resumed. | None known. |
| A former leader informed every client. | It informs those with an unanswered request. The new leader still informs all, since any may be waiting for a dead one. | A client without a connection to the new leader is refused once. |
| After a slow connection, a client asked another server for addresses every 100 ms. | The pause grows with the square of the unanswered queries, and at most eight known servers follow the seeds. | Three silent seeds cost 1.4 s instead of 0.3. |
| Every open and finish made a handshake with the control leader. | They go through the server that renews the lease, or that gave the first routes. | A relay that cannot reach the leader costs 2 s. The admission of a flush stays direct, because it ends with its connection. |

A client of a large cluster is connected to few servers, so it misses announcements, and would wait 0.5 s for each shard of a lost rack. After the first, it now asks for all routes. That was argued, not measured.

## Runs

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --rate 75000 --tuple-bytes heavy-tailed --key-distribution uniform --fault-second 15 --seconds 45
```

There were 25 servers with one tuple shard each, and 29 or 30 worker machines with 27 or 28 agents each, all with 4 virtual cores. The warm-up lasted 30 to 44 s. The rack had one server and about 430 workers, so the survivors offer
70,000 operations/s. In the capped runs, two other servers had links of 520 Mbit/s. A leader sends about 530, and each server receives about 390. **Each row is one run**, on three different clusters, and hosts took up to 63% of single servers.

| Cap | Build | Carried, thousand/s | Worst second of the survivors | Half, and the last, have caught up, s | Longest call, s | Evicted servers | Median `finish`, s |
|---|---|---|---|---|---|---|---|
| none | 0.8.0 | 73 | 61 | 14.9, 20.1 | 12.7 | 1 | 4.3 |
| none | A | 71 | 63 | 12.5, 24.4 | 5.0 | 1 | 2.3 |
| 520 | 0.8.0 | 60 | 14 | 37.0, 37.3 | 32.7 | 3 | 1.1 |
| 520 | A | 60 | 16 | 37.7, 46.4 | 33.5 | 3 | 1.8 |
| 520 | B | 70 | 62 | 42.5, 42.6 | 37.3 | 3 | 0.7 |
| 520 | B, with urgent copies first | 67 | 53 | 42.9, 43.3 | 42.3 | 2 | 0.1 |

Build A lacks the fourth change, and stopped watching a connection once that had resumed. B has all, and its recovery time omits the second open of the benchmark. The capped runs of B and of 0.8.0
followed each other on the same machines. No tuple was lost or repeated, and no survivor restarted in these runs. In every capped one the load ended before the recovery, so the benchmark rejects the run, and those times are lower bounds.

Without a cap, the last workers were on one machine: its host took 70% of it in the run of A. **A replacement is placed without regard to that.** The start of the job took 4.7 to 6.1 s for 90% of the machines with every build.
The control leader changed during one start of A, and not during the one start of B whose log was kept.

With 350 Mbit/s, neither 0.8.0 nor A had finished when it was stopped. In both, one worker machine stopped answering after the fault, and the leases of its agents expired. That of A retransmitted over 10,000 segments a second, which led to the fourth change.

A model on one machine, with 12 servers behind queues and 1,600 processes in a closed loop, showed nothing: 2,500 and 3,800 calls/s for 0.8.0, and 2,700 and 3,000 for A. The machine was too busy.

## The likely cause

The leaders of chunk shards wait for their followers, but not for an evicted one. That falls behind their logs, and copies snapshots again and again: 59 on the two servers in one run. Its link stays full, and a fifth of the bytes to it are retransmissions.
When the rack is lost, some shards have only their leader and that follower. In a further run with debug logs and urgent copies first, one such shard installed its snapshot after 13 s. Every recovery fences every shard, and in
each capped run the fences ended within 2 s of the last repair. **The shard that blocked longest was not identified**, because the report of that run was not fetched. So the cause is inferred, here and for the 24.2 s.

| Option | Judgement |
|---|---|
| A copy whose shard has no other current follower takes the slot of another | Built, and removed: 43.3 s. A slot is not enough. |
| Give such a copy the whole link | Next. Appends for the other shards would have to yield too, and their leaders do not know of it. |
| Keep waiting for an evicted follower | No snapshots, and enough for this test. But a link of 2 Mbit/s would set the rate of the cluster. |
| Move the replicas of a server that stays slow, as for a hung disk | It restores the third copy before the rack is lost. Its own copies load the cluster when that is overloaded. |

## 1,000 servers

49 machines ran 20 or 21 servers and 19 agents each, with 2,190 shards. All had registered after 25 s. An idle server took 0.045 cores, and the machine of the control leader 0.4 cores and 10,000 packets/s more than the others.
The control shard gets its further replicas only then, so they were not on the servers that I had started first for them. A few servers on the slowest machines were evicted at any time.

`status` got no answer from half of the shards within its 2 s, probably because of its 2,000 handshakes. It now has that time for each 400 shards, which was not run at this size.

The start of 6,400 workers saturated the machines within 20 s. Each then retransmitted over 100,000 segments a second, and did not recover in the minute that I waited. They had 20 times the connections of a real layout, so that shows only that a saturated machine
stays saturated. Build A ran there. Attempts to connect still repeat their SYN every 400 ms, and probes follow each failure.

For a later run of 5 TB: such a machine has 25 GB free, and eight tags of 124 shards each overlap, so some disks will come close to that.
