# Forwarding calls for the hottest server

## The problem

On 800 worker machines, Zipf traffic carried 38,000 of 300,000 operations/s, while even keys carried
236,000 (`separate-machines.md`). To reproduce it for less, I used 260 one-core worker machines with 6,400
processes and 20 servers: `mixed`, 1 KiB, carried 118,000, and `put-take` 264,000. The hottest server's
tunnel thread was at 98%. One second of its packets, by direction and size:

| Kind | Packets |
|---|---|
| calls; replies | 17,200; 17,100 |
| pure acknowledgements from clients; to clients | 16,000; 21,800 |
| route queries; their replies | 4,700; 4,500 |
| Raft, both directions, acknowledgements included | 2,400 |
| retransmissions (from the counters) | 600 |

That is 4.9 packets per call, against 2.7 (without Raft) on a server that was not saturated. The server
had about 15% of all calls.

## Options

| Option | Bound from that sample | Result |
|---|---|---|
| Let the server's acknowledgement ride on the reply (`TCP_QUICKACK` off) | none: it already does on fast servers (78 pure ones for 7,000 calls). On the slow one the reply comes after the 40 ms timer | not built |
| Larger Raft batches | 3% | not built |
| No queries to a live server | 4 packets per call: 1.2x | built in part, see below |
| Move the second shard off the hottest server | its share falls to about 10%: 1.4x, and the three-packet limit remains | not built |
| Everything perfect without batching: 3 packets per call, 10%, 84,000 packets/s | 280,000 on this processor, 150,000 on one that carries 45,000 | |
| Forward through other servers | the hot server no longer binds; the rate of even keys does (264,000) | chosen |

A process calls one server a few times a second, so no connection ever has two calls to put into one
packet. Only a relay that serves hundreds of processes has. A relay per worker machine has 8
(`small-operations.md`).

## The design

- The client decides, from the latency of calls that cannot block. The server does not know that the
  queue in front of it is long, and a rule on its call rate would add a hop on networks that need none.
- It needs two slow calls in a row, 20 ms, and twice the median of the other servers, so neither one slow
  sync nor a cluster that is slow everywhere starts it.
- The relay is drawn from the faster half. Taking the fastest would send every client to one server.
- A client returns to the direct path after 10 to 30 s. That is the feedback that finds the fraction.
- The relay never retries and tells nobody of a failure. The repetition goes to the leader itself, so
  forwarding adds no state that recovery or failover must know. The price: a take that blocks for over
  0.4 s on a slow server is sent twice, and ends the use of that relay.
- With the latency of each server known, the first route query waits for twice that latency.

## Results

Operations/s of 300,000 offered, `mixed` with 1 KiB, 6,400 processes. "Off" is the same build with a
private switch, so it has the later queries.

| Worker machines | Release | Off | On |
|---|---|---|---|
| 80, alternated, 10 s after 10 s | | 122,000; 134,700; 100,600 | 198,700; 215,300; 202,200 |
| 260, one run each | 118,100 (other machines) | 93,600 | 192,300, rising from 167,000 to 212,000 in 35 s |

So the later queries alone gained nothing that I could measure; they stay because a query costs a
saturated server as much as a call. With forwarding, the server that sent the most bytes had 46,000
packets/s instead of 84,000, and the others 23,000 to 55,000. A
server that was sampled then spent 2.8 packets on each call of a client, 0.75 of them pure
acknowledgements, and 13,000 packets/s on other servers. Its tunnel thread was at 71%. Zipf
traffic now gets 73% of the rate of even keys, whose processes each use one connection often enough to need
no pure acknowledgement. Sending every call through one home server would save those, but adds a hop to
every call; I did not try it.

Not measured: the cost on one machine, where forwarding should rarely start. In the simulator, 6,000
seeds forwarded 128,310 calls without a failure.
