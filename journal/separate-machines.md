# Runs on separate machines

The last three sections, and `forwarding.md`, supersede the open questions of the earlier ones.
`figures-separate-machines.md` has the set-up and the final figures. This is what the runs found. A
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
  incarnation. Its 3,533,002 verified puts are 98% of those offered. It now counts steps, which are in
  the checkpoint.
- In the soak, the driver's blocked take twice warned of 5 s without a leader, each time as a killed
  node returned, while three of four servers were up. See [known faults](known-faults.md).
- `mixed` with 1,000,000 keys, meant to cool the hottest key, gave 78,000 operations/s with a p99 of
  1 s. Machines were being added meanwhile, and it was before the pause in queries.

## A history from 800 machines

| Option | Why not |
|---|---|
| Stream records to the driver through the space | a killed worker loses its last records, which are the ones that its replay must match; and it adds to the measured load |
| A compact binary format | 230 bytes per call is 2.4 GB for 11 million calls, which were copied in under 20 s and checked in 46 s |
| A file on each machine, written before and after each call (chosen) | needs the disks of the killed rack afterwards |

Every check of order concludes from "this ended before that began". So the reader delays every end by
the clock uncertainty, and no check changed. The price: a violation of order within one process must
also exceed the uncertainty. I measured each machine's offset from the driver with the fastest of 12
round trips. They spanned 40 to 50 ms on 100 machines, 120 ms on 280 and 205 ms on 820, so my first
setting of 100 ms was too small for the run that it checked; all later checks used 250 ms. Changing one
digest in one replayed read, among the 2.2 million calls of a real run, gave exactly one violation.

## The stall again

Rack failure with the 16 KiB mean at 40,000 operations/s. A private build logged the sends and queries of
every request slower than 1.3 s.

| Build | Worker machines | Longest call of a survivor |
|---|---|---|
| release, 1 KiB at 80,000/s | 260 | 2.3 s |
| with forwarding | 260 | 4.0 s |
| fetches leave a server on any timeout; workers exit 1 s late | 260 | 1.7 s; 1.7 s |
| followers campaign in turn | 80 | 1.1 s; 1.6 s; 1.9 s; 1.8 s; one report lost to a truncated output |

- **4 s.** A lease renewal timed out on the dead server and made it suspected, without moving the chunk
  fetch that waited there. This was a third path to the fault that I thought was fixed.
- **Up to 2.7 s, after the end of the run.** The exits and reports of 6,400 workers delayed the last calls
  of the others. That was the benchmark's fault; paced workers now wait 1 s before they exit.
- **The election.** Clients heard of the new leader after 0.9 to 1.2 s. With turns (650 and 750 ms) it is
  0.65 to 1.05 s. A narrower random range would split more votes. The two rows differ in their machines,
  and the longest call did not clearly improve: its remaining causes are in `figures-separate-machines.md`.
- One of the two 1.7 s runs was killed 1.8 s late, because my command reached the rack late. The rack now
  looks up the announced time by itself.

## The second full-size run

It carried 162,000 of 300,000 operations/s instead of 38,000 (801f807; the earlier run had other machines).
No tunnel was above 78%, so each process is bound by its latency: 6,400 processes at 162,000/s take 39 ms
per call, and 300,000/s needs 21 ms. The rate fell to 29,000-77,000 for some seconds, three times without
a fault. My guess, not measured: a delay of 0.4 s makes every client drop its relay at once, the hottest
server is overloaded directly, and the clients need two slow puts each to return. If so, a timeout should
replace the relay instead of ending the forwarding. The same would explain the 59% after the failure.
