# A control plane that is linear in the servers

## Problem

Each reply to a heartbeat had every route, and the whole map after any change, and every change made all servers send 25 heartbeats a second. 200 idle servers cost the control leader 14.5 MB/s,
and 300 did not start on one machine. Reading the code found more:

- The command count of a leader was part of the comparison of roles. So **a server with any traffic always sent 25 heartbeats a second**, and not 2.
- A reply that took over 1 s was dropped, and the server asked for the whole map again.
- Every server that saw the bootstrap token opened a connection to every other, every 50 ms. That is the likely reason why 300 did not start.
- Every server read the whole rendezvous directory each second, and every client did after each failed connection.
- Each heartbeat combined the capacities of all servers, and carried the lease usage of all silent machines both ways.

## Versions

Only the chosen option was built.

| Option | Judgement |
|---|---|
| The rows since a map version | After a restore, one version names two maps, and a mixed map can delete a replica. |
| A sequence number of each leader | Safe, but a new leader sends the whole map to all, just when a rack has failed. |
| Only the placements of the receiver | A server also needs those that no longer list it, and all after the loss of a log tail. |
| A separate request for updates | A map may be used only if the same leader has not refused the store, which the heartbeat checks. |
| *Chosen:* the digest of the rows, and a log of changed keys | An update applies only to the rows for which it was computed. It works across leaders and histories. |

A new leader still sends each route once. Uploading the table of one server would save that, about 140 MB with 1,000 servers by calculation. The changes of a lost rack cost as much.

The plan was that only affected servers send fast heartbeats. But a server has about 24 peers, so the loss of one rack in 20 affects 70% of them. The fast interval now grows with the cluster instead.

One run each, with release builds on 12 or 16 cores, data in memory, and no clients. A twentieth of the servers get SIGSTOP. The changes were measured only together.

| Servers | Idle: MB/s; cores of the control engine | The worst 2 s after the loss | Start |
|---|---|---|---|
| 200, before | 14.5; 0.15 | 75; 0.47 | 24 s |
| 200 | 1.0; 0.07 | 4.7; 0.14 | 5.7 s |
| 400 | 1.6; 0.10 | 13; 0.21 | 15 s |

The burst after a loss is still the changed rows times the servers.

## 1,000 servers

These do not fit one machine, so the service ran alone, on synthetic heartbeats.

| Pass | Before | After | Change |
|---|---|---|---|
| A tick with a plan | 200 to 350 ms | 10 to 17 ms | Servers are ordered by their replicas, and only those with two fewer are targets. |
| The creation of 4,000 shards | 400 ms | 150 ms | The same order. |
| Their convergence, in all | 6.5 s | 70 ms | Convergences are logged together, and a tick has a budget for plans. |
| Blame of 10,000 bad links | not run; cubic in the servers | 140 ms | The greedy cover ranks lazily, from a heap. |

## Addresses

They are a table like the routes, and are not logged. After the replacement of 150 agents and 6 of 10 servers, the directory has 10 entries instead of 16, and no connection fails where 28 did each second.
The first version left 2.2, because reading the stale entry of a crashed server cleared its failure. Lost agents already expired, after 15 minutes.

## 25,600 processes

`bench control` now runs the real agent, checkpoint store and session. They share connections, so it omits handshakes, and the servers read more messages at a time than they would.

Copy reports were 56% of the samples of the leader, at 117 µs each. Most of that is look-ups of processes, and only changes would not help, because checkpoints change every report. So the leader now
lengthens their interval above 1,000 agents. A lost copy is then noticed later. With 40 servers on 16 cores:

| | Cores of the leader | Recovery, s | Start; end of the job, s | Longest control read at the end, s |
|---|---|---|---|---|
| A report each second | 0.84 | 14.3 | 3.8; 6.1 | 2.0 |
| 1,000 reports a second | 0.43, 0.47, 0.48 | 14.8, 15.2, 15.2 | 3.5, 4.3, 4.1; 6.8, 6.4, 5.6 | 1.9, 1.9, 1.9 |
| Also, heartbeats pass the queue | 0.42 | 14.7 | 3.8; 5.9 | 1.5 |

So the end of a job no longer silences the control shard for [33 s](full-size.md) here, but this machine has no limit of packets. The 2 s are the queue of 51,200 finishes and exits.
Heartbeats waited in that queue too, and now pass it. One run cannot tell its gain from noise, and their delay was not measured.

**The target of 200 servers is not shown.** They take 18 of 32 cores before the fault, 0.09 each and 0.31 at most, and the machine is saturated after it. One run recovered in 51 s without a false expiry, and two
did not within about 100 s. With 100,000 processes and 20 servers on 16 cores, 88,619 had started after 120 s. Most waited for the control shard, whose leader kept changing. The cores were
saturated, so the run does not separate the limit of the leader from that of the machine.

## Growth from 5 to 15 servers

Under one space and default settings, the replicas were even after 5 to 16 s. With a quota of 1 GB for each server, the space held 1.10 GB and then 3.08 GB. For the rate, each server had a fifth of a core and ran `put-take`.

| Processes; batch | Factor |
|---|---|
| 400; 1 | 1.7, 1.8 |
| 400; 16 | 2.3, 1.8, 2.0 |
| 1,200; 16 | 2.5 |
| 1,200; 16, over 50 s each | 2.9 |

All servers used their whole share. With the same clients each has a third of the calls in flight, so its batches are smaller: it had 3.4 packets for each operation instead of 2.4. The first three rows
also compare 12 s before the first checkpoints with 15 s that can include them. With 0.4 cores for each server the factor was 1.3, probably because the load generators were the limit.

## Found on the way

Seed 7000064 also failed before these changes. The only worker machine had slow links and could not reach one server. It was blamed, which moves nothing, and the server stayed a leader. Its delays no longer count then.
