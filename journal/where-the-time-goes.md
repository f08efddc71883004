# Where the time goes

[The runs with large tuples](full-rate.md) have later tables.

The main job: 6,400 workers under 800 agents offer 300,000 operations/s and lose one of 20 racks, with 320 workers and the control leader.

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --rate 300000 --warmup-seconds 20 --fault-second 10 --seconds 36
```

## The table

**This is not the full size of 800 worker machines: no more than 500 machines were available.** There were 400 worker machines of 2 cores with two agents each, and 99 servers of 4 cores
with one tuple shard each. Tuples have 1 KiB and Zipf keys, checkpoints have 64 KiB, and there is no computation and no standby. It is one run, of a development build of 0.8.0 without link-time
optimization. All hardware is virtual, and processors differ by a factor of 2.

**The last worker caught up after 13.1 s, against a limit of 10.1 s.** 10 s of both are the lease. The rest took 3.1 s, against 0.1 s. The rate was carried, and no survivor restarted.

A machine is an agent. Times are seconds from the submission, the fault or the end of the load. *Machines* gives the shares of processor time in this order: computing in tuplelog, sending (the tunnel and the kernel's threads), waiting for
the disk, taken away by the host, idle. *Worker* gives the shares of the process itself.

| Phase | 50% | 90% | Last | Limit | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Job start | 4.8 | 4.9 | 5.0 | 0.3 | Worker: computes under 1%, and waits 2.8 s for the control leader and 1.5 s for its first checkpoint. That leader has 80,000 packets/s, and its tunnel is 82% busy. Servers: 7, 9, 0, 13, 71%. | No tail. All wait in one queue. |
| Steady calls | 12 ms | 29 ms | slowest 1%: 67 ms; longest 1.9 s | 4 ms | Servers: 18, 25, 3, 12, 42%, with 19,000 packets/s and 15 MB/s of writes each. Worker machines: 11, 16, 0, 10, 63%. | Not traced for single calls. Six servers lost over 40% of their time to the host. |
| Detection | 10.69 | 11.08 | 11.18 | 10.0 | All wait for the lease. The new control leader restarts it after its election, which takes 0.7 s. Servers: 17, 24, 3, 12, 44%. | The 40 agents expire in batches over 0.5 s. |
| Process start | 10.78 | 11.15 | 11.24 | 10.01 | Worker: computes 4%, run queue 1%, and waits for the agent. From here to the first new call, servers: 19, 25, 3, 12, 40%; worker machines: 10, 14, 0, 9, 66%. | Late detection. |
| Open: claim | 11.11 | 11.25 | 11.47 | 10.02 | Worker, in all of `open`: computes 3%, run queue 1%. Here it waits for two handshakes and the control leader. | Probably late detection; the gap has not grown. |
| Restore | 11.18 | 11.30 | 11.52 | 10.03 | It waits 0.06 s for the checkpoint. | The same. |
| Open: fences, return | 11.54 | 11.71 | 12.07 | 10.07 | It waits 0.3 s for the slowest shard. | Not recorded for this phase. |
| The benchmark's channel | 11.88 | 11.98 | 12.76 | 10.07 | Worker: computes 3%, run queue 1%. It opens a second process, which a real program would not. | A slower machine: the host took 64% of it. |
| Replay | 11.90 | 11.99 | 12.77 | 10.09 | Worker: computes 17%, run queue 2%, for 10 ms. All replay 94,535 calls and 64 MB. | They began last. |
| First new call | 11.92 | 12.02 | **13.12** | **10.1** | Worker: computes 6%, run queue 1%, and waits 20 ms for a handshake and a commit. | The last three were on machines that lost 57 to 64% to the host. |
| Repair, over 43 shards | 34.1 | 35.1 | 35.1 | 30.1 | From the run with uniform keys, because this one ended first; the load had ended there too. Servers wait for the repair delay: 2, 4, 0, 4, 89%. | One poll of 1 s. |
| Job end | 3.1 | 3.8 | 5.6 | 1.1 | Worker: sleeps 1 s, computes under 1%, and waits for the control leader, which has up to 94,000 packets/s. Servers: 9, 15, 1, 8, 67%. | A fault: that overload cost the control shard its leader. |

**The limits.** The fastest round trip is 1.3 ms and a sync takes under 1 ms, so a commit needs 4 ms with its request. After the lease, a recovery needs 4 ms of processor time to start and 23 ms in `open`,
as measured, two new connections and three commits in series, and 7 ms to read 64 MB from 94 servers at 100 MB/s each. A start needs 0.13 s of processor time for the 16 workers of a machine, and 0.11 s to write three
replicas of 420 MB at the 118 MB/s that a server has shown. The end includes the benchmark's sleep of 1 s, and the repair its delay of 30 s.

**So the machines mostly wait**, and coordination is what to change: for the recovery the lease, and for the start and the end the single control leader.

## Method

The report of the benchmark has the [phases](../tools/bench/README.md#phases), with the worker's own shares from `schedstat`. Besides, a script on each machine read `/proc/stat`, the pressure files, the counters of the
network and the disk, and the processor clocks of the tuplelog processes, four times a second. It set the clock from that of the driver, to within 15 ms, and sent SIGSTOP to the processes of the rack at the announced time.
Each run had a new cluster on empty disks. *Sending* is the busy time outside tuplelog's processes, so their own system calls count as computing.

## All runs

Each row is one run, and all were verified, with no survivor restarted. Workers that have fallen behind during the start call faster until they have caught up, so a rate can exceed the offer. Blames count the whole job.

| Servers; worker machines | Build | Keys; options | Carried, thousand/s | Last caught up, s | Longest call, s | Blames of servers | Taken from servers by the host |
|---|---|---|---|---|---|---|---|
| 40; 160 | 1 | Zipf | 133 | 13.4 | 5.1 | 21 | 26% |
| | 1 | Zipf; standby, history | 192 | 9.9 | 6.5 | 23 | 14% |
| | 1 | uniform | 144 | 15.9 | 5.5 | 14 | 27% |
| | 1 | uniform; heavy-tailed, 16 GB live | 92 | 21.4 | 13.7 | 43 | 16% |
| | 1 | uniform; standby, 40 tuple shards | 174 | 5.9 | 2.3 | 14 | 23% |
| | 1 | the same with `--max-round 6ms` | 102 | 4.2 | 11.9 | 13 | 26% |
| 80; 160, alternated | 2 | Zipf; standby | 330, 228 | 3.9, 4.6 | 2.1, 4.7 | 0, 4 | 8, 9% |
| | 3 | Zipf; standby | 322, 317 | 5.7, 5.0 | 1.2, 1.1 | 1, 1 | 7, 8% |
| 99; 400 | 3 | Zipf (the table) | 331 | 13.1 | 1.9 | 3 | 12% |
| | 3 | Zipf; standby, history | 317 | 4.5 | 1.8 | 11 | 14% |
| | 3 | uniform | 295 | 12.1 | 1.0 | 3 | 10% |
| | 3 | uniform; heavy-tailed, 197 GB live | **222** | **24.2** | **16.8** | 32 | 13% |

Build 1 is 0.8.0 with the instrumentation. Build 2 adds relayed fences, and build 3 the change below. In builds 2 and 3 a standby also gathered through relays. It no longer does, because that promoted one on a machine that reached few servers, and the cost of that was not measured. The two histories have 5.7 and 9.5 million calls, and no violation.

Each cluster had a question. The first: was it the number of agents that kept [800 machines](full-size.md) at 198,000 operations/s? That run did not measure the time that the hosts take away, and this one suggests a simpler cause: 40 such servers
are near their capacity, and a slow one collapses. The second: does the change below help on real machines, and do 80 servers suffice? The third: does the rate hold at the largest size? With 1 KiB, both answers are yes.

## A slow server stays slow

With 40 servers, the median call took 14 ms in one run while the job carried 45,000 operations/s. All workers were waiting at one server, which had up to 64,000 packets/s against the 13,000 of the others, and retransmitted thousands
of segments a second. Calls stayed there for 6 s after it had been blamed. Then the workers moved on to the next slow server.

A model on one machine reproduced that: 12 servers behind queues of 4,000 packets, four of them limited to 6,000 packets/s and the others to 10,000, and 1,600 processes that offer 15,000 calls/s. Most of the extra packets were route queries, which
began after 250 ms, and the TCP traffic that follows an overdue datagram after 200 ms. Each figure is one run of 20 s on a busy machine, and the model is noisy.

| Change | Carried | Blames |
|---|---|---|
| none, in two builds | 7,100; 5,000 | 5; 6 |
| no query for 2 s | 10,000 | 3 |
| and no overdue datagram for 1 s | 15,000 | 0 |
| and no announcements of leaders or repeated SYNs, which I had also suspected | 15,000 | 0 |
| connections to the followers after 0.5 s in place of queries; each path learns from late takes too | 10,300 | 4 |
| **those connections; a queue on any path postpones the timeouts of all (chosen)** | 15,000 | 0 |
| the same with eight times the delay instead of four | 15,000 | 1 |
| the last two with the connections after 1.9 s | 5,900; 15,000 | 3; 0 |

A fixed timeout of 1 s is simpler, but each lost datagram would then stall a coupled job five times as long. Learning for each path was my first guess, and fails because all processes meet a slow server for the first time together.
Queries to the followers would only move the load, so the client connects to them once and waits for their announcement. The price: a successor that was no follower in the client's route is found after 2.3 s.

On separate machines there are only two pairs of runs. One of the two without the change collapsed twice, and neither with it. But the recovery was 0.4 and 1.8 s slower with it. The slowest workers of one run were on one machine, and I did not establish the cause.

## What stands in the way

[Later runs](overload.md) took the next steps of the second and third rows, and found another cause for the second.

| Hard case | Measurement | Next step |
|---|---|---|
| The lease | 10.7 of 13.1 s. With `--standby`, half had caught up after 2.5 s and 90% after 2.8 s, against a limit of 1.9 s. | It is a policy. |
| Heavy-tailed tuples at the full rate | The fences took 10 s, and all workers waited alike. Meanwhile five servers that lost half of their time to the host collapsed in turn, with up to 22,000 retransmissions a second. | Uploads and fetches still query after 250 ms, and each move of a leader is announced to 6,400 clients. Neither is proven to be the cause. Every recovery needs every shard, so one such server delays all. |
| The start and the end of a job | 12,800 opens, half of them the benchmark's channels, pass through one machine. At the end it lost its leadership in four of five runs of build 3, and in one of five earlier ones, so the connections to the followers may add to that. On the same machines the end still took 6.4 and 7.3 s with them, and 9.0 and 9.6 s without. `status` got no answer once. | Send opens and finishes through relays, as the fences are. |
| The first seconds of a job | Each worker connects to 99 servers, and the hottest of them is saturated for 4 s. The backlog from that lasted until 10 s after the fault, so the p99 from the intended start was 9.6 s. | Fewer connections. |
| Single slow calls long after the fault | In nearly every second, the longest call takes 0.8 s, or 0.5 s with large tuples. | Not examined. Two forwarding timeouts and one fetch from a dead replica take that long. |

## 5 TB

A rehearsal had 40 machines of 2 cores, each with a server and an agent, and the load that each of 1,000 would have: `--processes 256 --rate 12000 --tuple-bytes heavy-tailed --key-distribution uniform --backlog-tuples 12200000`.

| Phase | Result |
|---|---|
| Fill of 200 GB | 136 s for 90% of the machines, and 176 s for one that lost half of its time to the host. Each wrote 118 MB/s, and then used 17 to 18 GB of disk and 1.3 GB of memory. |
| Load | carried, with machines 44% busy; calls of 5 ms, and 70 ms for the slowest 1% |
| A rack is lost | 11.4 s until the last worker had caught up, and 48 s until the repair had ended; no survivor restarted |
| Taking and verifying every tuple | 88 s |

The real run is the same with `--processes 6400 --rate 300000 --backlog-tuples 305000000` on 1,000 machines. Starting them takes about 11 minutes and the run 6.5, which is about 600 core-hours. On 500 machines, 2.5 TB costs about 210.
The rehearsal had none of the costs that grow with the cluster: each worker calls all servers, so a server has up to 6,400 connections on each channel, near the limit of 20,000 descriptors on these machines. The warm-up should last a minute.
And 1,000 machines will include dozens of slow ones, so the heavy-tailed collapse above should be fixed first.
