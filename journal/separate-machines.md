# Runs on separate machines

`docs/cluster-performance.md` has the set-up and the final figures. This is what the runs found. A
figure is one run unless it says otherwise. No run found a wrong, lost or repeated tuple.

## The limit is the virtual network

With 3 servers and `put-take` at 48,000 operations/s, each server process used one of 8 cores and the
disk wrote 30 to 45 MB/s. The single thread of the machine's tunnel used 0.8 cores for 58,000
packets/s. So throughput here counts packets per server, about three per call, and anything that
wastes packets shows at once. I first took a line of `top -H` for a saturated main thread; `perf`
showed that it was the sum of the process.

## A tag covered too few shards

With 20 servers one tuple shard had applied 201 entries when others had 35,000 to 90,000, and servers
sent from 17 to 38 MB/s. Each tag covered 16 consecutive shards of 40, so eight tags overlapped
unevenly, and a bag used 16 shards at most. The other option keeps a scatter's watches cheap, so both
were run (20 servers, 6,400 processes, operations/s):

| Shards per tag | `put-take` | `bag`, full | `bag`, 200 tasks | Attempts per task, 200 tasks |
|---|---|---|---|---|
| 16 | 281,000; 277,000 | 58,000 (p99 1,363 ms) | 28,300 | 1.19 |
| 40 (chosen: up to 64) | 310,000; later 301,000 to 320,000 | 230,000 (p99 144 ms) | 27,200 | 1.27 |

The runs were not alternated, and the second build also had a change to route queries. The full bag
gained more than 40/16; its p99 suggests that it had been in the collapse described below.

## Survivors stalled for 2 and 4 s after a rack failure

The first two rack failures (100 machines) had longest survivor calls of 4.07 and 4.25 s, against a
target of 1.5 s. A private build logged each send and query of every request slower than 1.4 s.

- **4 s.** A chunk fetch went to the dead server, and the other connection to that server then failed.
  That made the server suspected, and a suspected server is not queried, so nothing moved the fetch
  before its timeout. Now every suspicion from a disconnect moves the fetches.
- **2 s.** After one query to the dead server nothing happened until the connect timeout. I searched
  the driver for a lost timer wakeup, and there was none. The query timeout had grown to 2 s during the
  handshakes at the start of the job, and only answered queries shrank it; a healthy job sends none.
  Now prompt replies shrink it too.

## Route queries kept a slow server slow

The first run on 800 worker machines carried 30,000 of the 300,000 operations/s offered, between 1,000
and 64,000 in single seconds; 80 worker machines had carried 144,000 with an earlier build. The server
with the hottest key handled 73,000 packets/s, and the others 11,000 to 26,000. A sample of 1.5 s of
its packets had 19,045 of the size of a route query and about 4,500 of the sizes of calls. Once calls
take more than 250 ms, nearly every process waits at that server and asks it who leads four times a
second. The network thread answers at once, so the query timeout never grows, and the queries take the
packets that the commits need. The delay of the first query follows the mean latency over all shards,
which one slow server hardly raises.

Now queries pause for 750 ms after a server that has a request has answered one, unless some request
has no server or a suspected one. The price is up to 1 s more to notice a server that dies just after
it answered. TCP retransmissions were my other suspect; they were 1% of that server's segments.

| 800 worker machines | Before the pause | With it |
|---|---|---|
| `rack-failure`: carried of 300,000 offered | 30,400 | 38,200 |
| survivors' worst second | 955 | 23,200 |
| last recovery; longest survivor call | 18.5 s; 6.9 s | 15.6 s; 2.7 s |
| packets/s at the hottest server | 73,000 | 45,000, tunnel still saturated |
| `checkpoint-storm` | 80,000 offered, 19,400 carried; **failed**: not all committed in 35 s | 40,000 offered and carried; committed in 15.5 s |

The rack runs lasted 70 and 50 s, on different hottest servers. The storms had different rates, so they
do not show what the pause gained.

The pause removed the deep collapses but not the gap to 144,000. Even keys carried 236,000, so the
cause is at the hottest server. I did not sample its packets again. Candidates, none measured: the
remaining query for each slow call, a tunnel that is slower with 800 peers than with 80, and commits that
wait behind client packets in one queue. The faster shrinking of the query timeout (above) was in both
builds and may have added queries; no full-size run lacked it. One connection per worker machine, or
admission that keeps waiting calls at the clients, would attack all of these. The two stall fixes have
tests, but no run below saturation has confirmed them.

## The benchmark's own faults

- The driver of `checkpoint-storm` with 6,400 generators was killed at 16 GB: it kept a histogram for
  each second of each generator. It now sums them as they arrive.
- `soak` reports 1,006 operations/s for 6,000 offered, because rates count only each worker's last
  incarnation. Its 3,533,002 verified puts are 98% of those offered. Not fixed.
- In the soak, the driver's blocked take twice warned of 5 s without a leader, each time as a killed
  node returned, while three of four servers were up. See [known faults](known-faults.md).
- `mixed` with 1,000,000 keys, meant to cool the hottest key, gave 78,000 operations/s with a p99 of
  1 s. Machines were being added meanwhile, and it was before the pause in queries.
