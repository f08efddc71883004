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

## Network delay as the trigger

Latency was the wrong signal: under processor overload on one machine, 29% to 52% of the calls were forwarded, for a loss of
13%. A reply in a datagram now states the time since its request reached the kernel of the server, and the client stops its own
clock at the kernel timestamp of the reply. What remains is time in the network, even for a take that blocked. The price is
that calls on TCP give no sample, so nothing is forwarded where UDP is blocked.

Recovery from a stall was slow because a timeout dropped the relay, and a failed route query erased the latencies of the leader.
Now a timeout only excludes that relay, and the call tries one more before it goes to the leader.

Eight servers on one machine, the client packets of each limited to 3,000/s with `tc`, `mixed` with 100 keys and 400
processes, and the busiest server stopped for 0.55 s. Hundreds of calls in each second, from the one before the stall:

| Version | Three runs, each on a machine of its own |
|---|---|
| 77f61fe | 97 70 90 94 94 96; 97 59 83 82 91 96; 97 75 87 94 94 97 |
| datagrams, and the new trigger | 119 83 110 119 120 120; 118 81 109 119 120 120; 119 83 111 120 120 120 |

At two packets for each call the limit is 120. With `--no-forwarding` one run stayed between 12 and 57. I did not separate the
gain of the new rules from that of datagrams.

## Separate machines, with datagrams

20 servers and 80 worker machines, 6,400 processes, `mixed` with 1 KiB in a closed loop, 10 s after 10 s. There is one run of each
variant, on a new cluster, so the hottest shard has a different processor each time and differences under 20% mean little.

| Threshold; mean life of a relay | Other change | Thousand calls/s |
|---|---|---|
| 10 ms; 20 s | keepalives every 10 s, as in the next five | 184 |
| 30 ms; 5 s | | 213 |
| 10 ms; 20 s | batches every 6 ms | 165, and 200 in the second half |
| 10 ms; 20 s | `--max-round 2ms` | 197 |
| 10 ms; 20 s | rounds of up to 8 ms, batches every 4 ms | 186 |
| no forwarding | | 156, with a p99 of 436 ms |
| 10 ms; 20 s | keepalives every 60 s from here on | 225 |
| 20 ms; 20 s | | 214 |
| 20 ms; 5 s | | 225 |
| 20 ms; 5 s | batches every 4 ms | 221 |
| 20 ms; 5 s | `--threads 4` | 220 |
| 50 ms; 5 s | | 122, falling from 216 to 52 |
| 20 ms; 5 s, renewed above 100 ms (chosen) | closed loop; 300,000 offered; 600,000 offered | 236; 223; 188 |

In the run that collapsed, the slowest machine had a round trip of 298 ms, and exchanged 29,000 TCP segments a second with workers
for 2,000 calls in datagrams. My explanation is that a client whose relay expires sends a call that becomes overdue, and so adds
recovery messages and route queries. Hence the renewal, whose own gain I did not measure. In the last run the rate fell to 131,000
for a second. The health monitor evicted a server as slow during it, as in two other runs whose logs I read, without any fault.

A plain UDP echo on the same machines, with 6,400 callers, the same sizes and an even load, carried 300,000/s at a round trip of
4 to 7 ms, and about 640,000/s in a closed loop. So packets alone do not forbid 300,000 calls/s. Latency does: a process then has
21 ms for each call, which needs two round trips, or three if forwarded, and a round. With replication traffic the round trip
between servers was 8 to 18 ms. The next thing to try is to keep hot shards off the slower machines: one of them answered the echo in 16 ms
when most took 2 to 5.

## Calls in flight as the trigger

64 servers carried only 279,000 of 300,000 calls/s, although no server used more than half of its processors. A private build sampled one call in 100 with its
leader, latency and network delay, and read its settings from a table that advanced every 7 s. So all variants of a run had the same machines and the same
leaders, which removed the 20% of noise between clusters. There were 64 servers of 3 cores and 100 worker machines of 2, with 6,400 processes in a closed loop
of `mixed`. Each row is the last 4 s of one slot. The three hottest servers had 12%, 6% and 5% of the calls.

| Variant | Thousand calls/s | Mean latency, ms: hottest; second; third; the rest | Forwarded: hottest; the rest |
|---|---|---|---|
| 20 ms and twice the median delay, twice | 290, 285 | 81; 35; 48; 11 | 60%; 0.5% |
| 8 uncommitted entries instead of 2 | 331 | 65; 31; 38; 11 | 56%; 0% |
| no rounds | 303 | 69; 23; 49; 12 | 49%; 1% |
| rounds of 2 ms | 295 | 67; 20; 60; 13 | 50%; 1% |
| 16 polls in a round, 4 entries | 287 | 74; 20; 32; 15 | 66%; 2% |
| 6 ms, 4 entries | 309 | 52; 18; 30; 16 | 93%; 16% |
| 6 ms without the ratio, 4 entries | 283 | 46; 21; 23; 20 | 92%; 20% |
| a client's own share of calls above 3.5%, 4 entries, twice | 317, 319 | 49; 28; 30; 15 | 85%; 6% |
| the same with rounds of 2 ms and batches every 1 ms | 361 | 24; 32; 63; 13 | 95%; 0% |
| the same without rounds and with 4 relays | 376 | 34; 20; 55; 12 | 98%; 0% |
| 8 ms and relays kept for 20 s, 8 entries; another run, 12 slots | 263 to 332 | 31 to 58; 21 to 31; 18 to 25; 15 to 20 | 78 to 91%; 18 to 21% |

- Three servers with 23% of the calls caused two thirds of the waiting. A delay threshold is the set point of a feedback loop, so it *keeps* a queue of that length in
  front of a hot server, and the appends to its followers wait in the same queue.
- A lower threshold was our first guess, and gained little. The delay of an ordinary server exceeds 6 or 8 ms twice in a row often enough that a fifth of all calls
  then took the extra hop.
- Selecting by load had no false positives. A client's own share is the wrong measure of load, however: it takes 15 s to converge, and a process that exchanges halos
  sends all its calls to a few servers that are not hot.

So each reply states the call rate of its server. Rate times delay is the number of its calls in the network, and a client forwards when that is four times the
median of the others. A hot server qualifies at the delay of an idle network, an ordinary one at four times that, and a lone process never. Since a returning client
is forwarded again after one call, the renewal of relays is deleted.

### Through a rack loss

`rack-failure`, 6,400 processes, 325,000 calls/s offered, 64 KiB checkpoints, one tuple shard for each server. One run each, all verified, with no survivor restarted.

| Servers; worker machines of 2 cores | Change | Thousand calls/s: before the fault; whole run; worst second | Replayed |
|---|---|---|---|
| 64 of 3 cores; 120 | the new trigger | 291; 277; 121 | 325 MB |
| the same | and rounds of 2 ms | 320; 267; 76 | 318 MB |
| 64 of 5 cores; 160 | and 4 uncommitted entries, and checkpoints once the log exceeds them | 327; **323**; 221 | 81 MB |
| 40 of 5 cores; 160 | the same | 327; **315**; 146 | 38 MB |

- The first two runs lost most when the 320 workers restarted. No worker had saved a peer checkpoint in 38 s, because a process that mostly waits skipped its periods: its own replay
  would take 30 ms. But 320 such replays are fetched at once, 12% of them from the hottest server ([checkpoint-schedule.md](checkpoint-schedule.md)).
- We had written that no server used more than one core. That counted only the process. The tunnel and the network stack of the virtual machine take another core, so machines of 3 cores were 65 to 85% busy, and
  every step of a call waited for a processor.
- The third row changes four things at once, and the budget did not allow separate runs. It carried what was offered, so its capacity is not known. The fourth did not catch up with its
  backlog. The required 300,000/s is met; fewer than 40 servers were not tried.
