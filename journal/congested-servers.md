# One congested server, and the server of the hottest key

## The problem

A process makes one call at a time, so the rate of 6,400 is their number over the mean latency. In [the runs at the full rate](full-rate.md), a private build sampled every eighth request with its server.
Two kinds of server caused most of the waiting.

| Server | Share of the calls | Mean latency | Adds to the mean call |
|---|---|---|---|
| One of 60, whose host took 60 to 77% of its processor time for 12 s | 1.3% | 1,540 ms | 19 of 39 ms |
| That of the hottest key, among 80, in four runs | 11 to 12% | 42 to 91 ms | 5 to 10 of 22 to 35 ms |

## The congested server

Its link queued for 0.5 to 1.2 s, and it retransmitted up to 8,500 segments a second. The cluster fell from 215,000 to 104,000 calls/s. Its load excused it, so it was blamed only after 5.4 s, as unreachable.
One of its shards then [stayed for over 4 s more](bugs/failed-transfer-keeps-evicted-leader.md).

| Option | Judgement |
|---|---|
| The followers replace a leader that both reach late, while they reach each other promptly | The fastest, and local. Not built: it adds a judge of liveness, and the planner would hand the shard back. |
| A server evicts itself when all its probes are late | About 1 s. Not built: under an even overload the servers near the threshold would pass their leaderships around. |
| End the excuse of load for all servers | It would undo [saturation is not a fault](blame.md#saturation-is-not-a-fault), and still wait 3 s for the confirmation. |
| **The control leader compares the share of late links, and evicts at most a tenth of the servers at once** | Chosen. Clusters of under 10 servers are unchanged, where one eviction costs more than a queue. |

Each link has one vote, so a lossy agent with many samples has no more weight than another. One pause shows on the links of the agents whose home the server is. Those are under half of all, hence the two thirds.
The call rate that it needs keeps a burst of large values from costing a leadership. An evicted leader now also steps down once a transfer has failed.

A model that did not write it capped the uplink of one of 12 local servers at 8 Mbit/s, under `mixed --processes 192 --rate 8000 --tuple-bytes 4096`. The releases ran side by side on 8 cores each, three times.

| | 0.12.0 | 0.11.0 |
|---|---|---|
| Eviction after, s | 2.1, 2.0, 2.1 | 7.2, 7.1, 6.7 |
| Calls/s in the next 15 s | 8,001, 7,999, 7,999 | 4,429, 2,166, 7,999 |
| Longest call, s | 1.7, 2.3, 2.1 | 2.7, 3.6, 1.9 |

It also saw a shard with three capped replicas return to a blamed server, and that the rule [missed a new load](bugs/congestion-of-a-new-load.md).

**One pause of 1.5 s evicted a server** in that test. Among 12 servers or more, most links have one sample in the window of 2 s, and the pause delays three quarters of them. So the two thirds exclude only shorter pauses.
That stays. Such a pause exceeds the election timeout, so the server has lost its leaderships already, and the eviction delays their return by 10 s. A gap in its heartbeats would not tell it from a link that queues for 1.2 s,
and a second window would double the time in which a congested server holds up all processes.

**On separate machines its gain was not isolated,** because the hosts cause these events at random. It evicted up to four servers in a run, whose shards stepped down 0.2 to 0.9 s later. It is no cure:

- In one run, calls took up to 8 s around the eviction. They were probably uploads, whose mean at that server was 2.6 s.
- A step-down [left a hot shard without a leader](bugs/queued-entries-delay-election.md) for 3 s, until that was fixed too.
- In another, three congested servers together added 20 ms to the mean call for 10 s.
- A server that is only five times slower than the others, at 40 to 90 ms, keeps its shards.

## The hot server

It sent 220 to 240 MB/s through a tunnel that carries little more. About 160 MB/s were its tuple shard: 10,000 puts/s of 4 KB, to two followers and two readers. The rest were chunks, as on every server.
So a server with three times the mean load now leads no chunk or checkpoint shard, and a client fetches from other replicas while it forwards its calls to that server.

Afterwards it sent 190 to 201 MB/s at 31,000 to 34,000 calls/s, against 219 to 239 MB/s at 28,000 to 30,000. That is 23% less for each call. In a fifth run it still led one chunk shard, and sent 225 MB/s at 34,000. Both changes were measured together, and on other machines with 6 cores instead of 4, so the gain in latency is unknown.

These were tried, in one run each of 10 s. Runs with equal settings differed by up to 30%, so only the first is a result.

| Variant | Thousand calls/s | Latency at the hot server, ms |
|---|---|---|
| 4 cores: chunks from 128 KiB | 224 | 136 |
| The default of 32 KiB | 270, 200 | 50, 42 |
| 16 KiB; 8 KiB | 258; 250 | 35; 31 |
| A lower priority for the threads of chunks | 258 | 91 |
| 16 uncommitted entries instead of 4 | 262 | 65 |
| 6 cores and both changes: the defaults | 275 | 39 |
| Forwarding from 80 calls in flight instead of 24 | 298, 279 | 47, 45 |
| From 250 | 287 | 44 |
| From 80, and no rounds | 295 | 33 |

A forwarded call takes 8 to 12 ms longer, and 30% of all calls are forwarded. I expected a gain from forwarding fewer. With 250 it was 15%, and the second and third hottest servers became slower by as much. So the defaults stay.
