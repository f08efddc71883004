# The main job at its full rate, with its real tuple sizes

## The questions

One machine carries a third of the rate, so only separate machines can answer these. Each step runs only if the one before it holds.

| Step | Question | Smallest cluster |
|---|---|---|
| 1 | Do 6,400 workers get 300,000 operations/s of heavy-tailed tuples with Zipf keys, and lose a rack in 12 s without a survivor's call over 2 s? Where does the time go? | 20 servers of 4 cores [carry a third](overload-on-separate-machines.md), so 60 servers and 80 worker machines. |
| 2 | Do standbys recover in 3 s under that load? | The same. |
| 3 | Does twice that rate level off, also with large checkpoints, without a restart of a survivor? | The same. |
| 4 | Does step 1 hold beside 5 TB? | A machine has 25 GB of disk, so about 1,000. |

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --rate 300000 --tuple-bytes heavy-tailed --fault-second 11 --seconds 29
```

There were 800 agents in 20 racks, checkpoints of 64 KiB and no computation. One rack stopped silently, with 320 workers. The warm-up lasted 30 to 70 s, and each run had a new cluster on empty disks.
The method is that of [the earlier table](where-the-time-goes.md#method), once a second, with ten UDP round trips a second from each machine to random servers.

**Step 1 holds only in part, so steps 3 and 4 were not run.** With the last build, the rate was carried before the fault in two of three runs, and the recovery took under 12 s in two. In none did all calls stay under 2 s.

## Before: 0.11.0 on 60 servers of 4 cores

Times are seconds after the fault, which included the control leader. *Servers* gives the shares of processor time in this order: in tuplelog, the tunnel and the kernel's threads, waiting for the disk, taken by the host, idle.

| Phase | 50% | 90% | Last | Limit | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Steady calls | 16 ms | 70 ms | slowest 1%: 228 ms | 4 ms idle | Servers: 21, 33, 3, 11, 32%. Worker machines are 37% busy. | Slow servers, and that of the hottest key. |
| Detection | 10.75 | 10.75 | 10.90 | 10.0 | All wait for the election and the lease. Servers: 21, 32, 3, 10, 35%. | No tail. |
| Claim, restore | 10.96 | 11.11 | 11.50 | 10.03 | Workers wait for the control leader. | One slow worker machine. |
| Fences | 11.94 | 12.52 | 12.65 | 10.07 | They wait for the slowest of 331 shards. Servers: 23, 30, 4, 10, 33%, and each reads 80 MB/s. | All wait alike. |
| Replay | 12.74 | 13.19 | 13.97 | 10.09 | Checkpoints are 15 to 18 s old, so they fetch 1.66 GB. The survivors fall to 80,000 calls/s. | That machine. |
| First new call | 12.88 | 13.32 | **14.12** | **10.1** | | That machine. |

**The machines mostly waited.** A process makes one call at a time, so 300,000 calls/s need a mean latency of 21.3 ms, and it was 31. So the work went into
[the path of a recovery](recovery-path.md), [congested and hot servers](congested-servers.md), and [the packets, wakeups and syncs of a call](tuple-size.md).

## After: 0.12.0 on 80 servers of 6 cores

This is the slowest recovery of the last three runs. It also lost the control leader.

| Phase | 50% | 90% | Last | Limit | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Steady calls | 15 ms | 38 ms | slowest 1%: 83 ms | 14 ms under this load | Servers: 18, 24, 3, 13, 42%. Worker machines are 47% busy. | The host took up to 62% of single servers. |
| Detection | 10.72 | 10.72 | 10.72 | 10.0 | All wait for the election and the lease. Servers: 16, 21, 3, 15, 46%. | No tail. |
| Claim, restore | 10.89 | 10.98 | 11.55 | 10.03 | In all of `open`, a worker computes for 4% and waits for a core for 1%. | Three of the last five waited 0.4 s for their claim. |
| Fences | 11.36 | 11.53 | 12.24 | 10.07 | They wait for the slowest tuple shard. Servers: 16, 20, 3, 17, 44%. | They began last. |
| Replay | 11.57 | 11.88 | 12.86 | 10.09 | Checkpoints are 1.5 to 4.5 s old, so they fetch 0.35 GB. A worker computes for 6%. | One replay took 1.1 s; its cause was not traced. |
| First new call | 11.60 | 11.95 | **12.87** | **10.1** | | The same. |

The limits of the recovery are counted [as before](where-the-time-goes.md#the-table). That of a call is two round trips, whose mean was 6.5 ms from a worker machine and 7.9 ms between servers. They take 2 to 3 ms on idle machines.

## All runs with a fault

Every run with a report was verified, and restarted no survivor. The survivors offer 285,000 calls/s, and call faster while they are behind their schedule. Each group of rows had other machines, so **no two builds were alternated**.

| Servers × cores | Build; options | Survivors before and after the fault, thousand/s | Last caught up, s | Longest call, s | Taken from the servers by the hosts |
|---|---|---|---|---|---|
| 60 × 4 | 0.11.0 | 196, 175 | 14.1 | 5.2 | 11% |
| | 0.11.0 | 155, 227 | 15.3 | 12.2 | 11% |
| 80 × 4 | A | 256, 249 | 11.9 | 8.1 | 6% |
| | A; chunks from 128 KiB | 214, 236 | 13.1 | 2.4 | 7% |
| 80 × 6 | B | 259, 254 | 11.9 | 1.6 | 7% |
| | B; `--standby` | 270, 229 | 3.7 | 2.4 | 6% |
| 100 × 5 | C | 148, 249 | 12.7 | 5.1 | 17% |
| | C; the control leader survives | 201, 214 | 11.6 | 4.3 | 17% |
| 80 × 6 | D | 242, 208 | 11.9 | 3.1 | 16% |
| | D; the control leader survives | 302, 276 | 11.5 | 5.4 | 14% |
| | D | 304, 241 | 12.9 | 2.8 | 13% |

A has the shorter recovery, the larger datagrams and the eviction of congested servers. B adds the relief of hot servers. Both lack link-time optimization, and the run with standbys had a higher threshold for forwarding.
C is a release build of B, and D (53e09641) adds [the prompt election](bugs/queued-entries-delay-election.md). The first three runs had two tuple shards for each server, and the others one. There were as many worker machines of 4 cores as servers, but at least 80.

The run with standbys was made before step 1 held. Its promotions ended after 2.6 to 2.9 s, against a limit of 1.9 s.

All of it took 824 core-hours. About 200 went to errors of my scripts, of which one hung for the whole timeout of a command. Two further runs with a fault gave no report, because the script ended them during their verification, which takes about 22 s.

## What stands in the way

| Miss | Measurement | Next step |
|---|---|---|
| The rate | Two round trips under load take 14 of the 21.3 ms. The hottest server adds 4 to 5 ms to the mean call, and chunks 1.5. So any slow server costs the rate: the runs with a mean of 20 ms carried it, and those with 23 ms or more did not. | Machines whose hosts take less. More servers did not help: the cluster of 100 had the worst hosts. |
| The rate after the fault | It is 3 to 27% below the offer. Some shards then have one follower, so they commit at its speed; that was not isolated. | |
| Calls over 2 s | In the last three runs, each had a server evicted for congestion. Its eviction needs about 2 s of evidence, and its uploads wait longer. | Let the followers replace a late leader. |
| The 1.4 to 2.8 s of a recovery beyond its limit | An election adds 0.7 s to the lease. The last workers are 0.5 to 1.3 s behind the median, and in two earlier runs they were nearly all on one slow machine. | Prefer agents with short round trips for a replacement. |
| Standbys | A promotion waits for the election and then 1.5 s, and the first call for another 0.5 to 0.8 s. | |
| 5 TB | It needs step 1, and about 600 core-hours. | |

All builds after 0.11.0 fenced the chunk shards in the background, which [was withdrawn](bugs/background-chunk-fence-diverges.md) after these runs. The next section measures the release.

## The release, with all fences

The question for separate machines: what do the fences of the chunk shards cost in step 1, and which figures hold for the final code? It needs the cluster of the last runs, 80 servers of 6 cores and 80 worker
machines, because a smaller one does not carry the rate. The script is first tried on ten small machines. Steps 3 and 4 stay off separate machines unless step 1 holds.

The build was 33714ec9, which also counts the lease of an agent from its link report, and evicts a server whose load is new. The three runs shared one set of machines. All were verified, and restarted no survivor.
In none did the control shard stall for over 0.4 s, so its leader survived. The samples were `/proc/stat` at six times, so *servers* here gives: computing, in interrupts, waiting for the disk, taken by the host, idle.

| Run | Survivors before and after the fault, thousand/s | Last caught up, s | Longest call, s | Evicted at the end |
|---|---|---|---|---|
| 1 | 300, 274 | **14.1** | **7.4** | 2 |
| 2 | 303, 280 | 11.5 | **2.7** | 0 |
| 3 | 306, 256 | 11.3 | **2.3** | 2 |

This is run 1, with the last worker of runs 2 and 3 in parentheses.

| Phase | 50% | 90% | Last | Limit | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Steady calls | 13 ms | 39 ms | slowest 1%: 100 ms | 14 ms under this load | Servers: 40, 6, 4, 7, 44%. Worker machines are 48% busy. | The host took up to 55% of single servers. |
| Detection | 9.97 | 9.97 | 10.07 (10.06, 10.09) | 10.0 from the last renewal | All wait for the lease. Servers: 37, 5, 4, 7, 47%. | No tail. |
| Claim, restore | 10.14 | 10.19 | 10.66 (10.49, 10.75) | 10.03 | | Not traced. |
| Fences | 12.38 | 12.40 | 12.41 (10.69, 11.05) | 10.07 | In all of `open`, a worker computes for 1%. Servers: 38, 5, 3, 7, 46%. | All ended within 30 ms, so they waited for one shard. |
| Replay | 12.50 | 12.77 | 13.68 (11.45, 11.30) | 10.09 | They fetch 0.35 GB. A worker computes for 9%. | Single replays took 1.3 s. |
| First new call | 12.53 | 12.97 | **14.14** (11.49, 11.31) | **10.1** | | One call took 1.7 s longer than the median. |

**The fences usually take 0.2 s, and took 2.2 s beside a slow server.** In run 1, a server was evicted before the fault, and eight of its replicas were behind, six of them of chunk shards. A shard that then loses
a replica in the rack commits at the speed of that one. That this held up the fences is inferred: the shard was not identified. So the withdrawal of the background fences may have cost that run 2 s, and the others nothing that shows.

**The lease of an agent no longer adds to the detection,** which ended by 10.1 s in all three runs. No run was made without that change.

**Step 1 still does not hold.** The rate is carried before the fault, but the calls are over 2 s in every run, the rate after the fault is 2 to 10% short, and one recovery is over 12 s. The obstacles above stand. So steps 2 to 4 were not
run on separate machines. These runs took 140 core-hours.

## Twice what one machine carries

Step 3 ran on one machine of 32 cores with 78 GiB of free disk: 6,400 workers and 20 servers, with heavy-tailed tuples. One closed loop on a contended host carried 24,600 calls/s, so 50,000 were offered, which is 1.5 to 2.1 times
what the runs carried. [Performance](../docs/reference/performance.md#0121-on-one-machine) has the command. Every run with a report was verified, and restarted no survivor.

| Build; checkpoints | Survivors before and after the fault, thousand/s | Last caught up, s | Longest call, s | Evicted at the end, of 19 |
|---|---|---|---|---|
| 0.9.0; 512 KiB | 18, 16 | 60.1 | 35.8 | 5 |
| | 26, 29 | 41.2 | 26.0 | 1 |
| | 25, 27 | 43.4 | 28.6 | 2 |
| 1bdf8202; 512 KiB | **no report** | | | |
| 1bdf8202; 128 KiB | 17, 32 | 17.8 | 17.6 | 10 |
| | 24, 33 | 13.1 | 15.3 | 9 |
| 04ffa023; 512 KiB, on another machine | 23, 23 | 30.3 | 30.5 | 2 |
| | 39, 27 | 38.4 | 30.9 | 7 |
| | 36, 28 | 23.1 | 27.6 | 6 |

The rate levels off, and the recovery stays under 60 s. The first six runs were alternated, but the checkpoints were reduced after the failure, so **no row compares with 0.9.0**.

- **The run without a report** wrote almost nothing for 140 s, and logged that the control shard had no leader, while the host withheld 22% of the processors. It then filled the disk. The cause is unknown.
- **Healthy servers are evicted,** and more often than in 0.9.0, although all share one disk and the same cores. The cause is unknown, and 0.12.0 was not run. The rule for congested servers is limited to a tenth of them.
- **The disk limits the checkpoints.** Its free space fell until the load ended, so no run shows a steady state. Checkpoints of 2 MB filled it. With 1 MB a closed loop recovered in 47 s, partly after the load had ended.
