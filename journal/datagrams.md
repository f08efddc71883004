# Datagrams for small calls

## The problem

On separate machines the network of each server passes 45,000 to 85,000 packets a second, and a saturated server spent 4.9
on each call (`forwarding.md`). A process calls each of 20 servers a few times a second, so TCP finds no data packet for
its acknowledgements. On one machine the kernel had 56% of the profile, and a prototype with a fixed key and no loss
recovery gained 28%.

## Options

| Option | Judgement |
|---|---|
| TCP with `TCP_QUICKACK` cleared before each write | Measured below. It halves the pure acknowledgements, for one more system call. The rest come from the delayed-acknowledgement timer. |
| QUIC | Not built. It acknowledges on a timer too. |
| Datagrams with their own acknowledgements, retransmissions and reply cache | Not built. It needs timers on the server, congestion control, and a second way to detect a dead link. |
| Datagrams beside the connection, which does all recovery | Chosen. |

The router already tolerates lost, reordered and repeated messages, so only speed was at stake. A client cannot tell a lost
request, a lost reply, a slow server and a take that blocks apart. Asking the server by TCP settles all four with one small
frame, and puts unacknowledged data on the connection, so a dead link still fails it. The connection keeps its id, so
withdrawal and health reports needed no change.

- **Keys.** I meant to use the TLS exporter, but the unbuffered interface of rustls 0.23 has none. The server sends random
  keys inside TLS instead.
- **Timeout.** A short one would make every stall of a server cost four packets for each waiting process. So the limit is
  the 200 ms of TCP until the server has confirmed a loss, and 5 ms for the next 10 s.
- **Every loss causes a probe.** Counting consecutive losses would miss a path that drops only large datagrams, since puts
  alternate with small takes.
- **Many sockets.** With `rmem_max` at 208 KiB a socket holds one or two hundred datagrams, so a thread opens as many as its
  clients need.
- `recvmmsg` and `sendmmsg` were not tried.

## Results

Each comparison is one binary with and without `--no-datagrams`. Every run was verified.

Packets between clients and servers for each call: `mixed`, 1 KiB, 20 local servers, 100 processes at 47 calls/s each, one run.

| | Data | Pure acknowledgements |
|---|---|---|
| TCP | 2.00 | 0.62 |
| TCP, `TCP_QUICKACK` cleared | 2.00 | 0.31 |
| datagrams | 2.01 | 0.01 |

Three alternated runs on 32 quiet cores:

| Work | TCP | Datagrams |
|---|---|---|
| `put-take`, 6,400 processes, thousand calls/s | 324, 373, 399 | 412, 444, 449 |
| its p99, ms | 45, 39, 37 | 34, 34, 30 |
| `mixed`, 20 servers, 3,200 separate processes, thousand calls/s | 79, 96, 106 | 104, 112, 115 |
| one process, p50, ms | 0.79, 0.71, 0.66 | 0.75, 0.74, 0.62 |

Random loss of all packets between 16 `put-take` processes and 3 servers, on each of three 8-core machines:

| Loss | TCP, calls/s | p99, ms | Datagrams, calls/s | p99, ms |
|---|---|---|---|---|
| 1% | 2,500; 1,830; 2,580 | 209-213 | 5,230; 2,830; 5,710 | 9-18 |
| 5% | 690; 630; 680 | 252 | 2,010; 1,560; 1,930 | 222-231 |

At 5% the recovery itself often loses a TCP segment. In the simulator, 601 seeds made 128,000 calls in datagrams, of which
24,600 became overdue. Two seeds failed, in a check of restored checkpoints that also failed without datagrams.

## A wrong reading of counters

On separate machines `/proc/net/snmp` showed five TCP segments for each call, which looked like a storm of route queries.
They belonged to the tunnel, which itself runs on TCP. Counted by socket, a server had about 20,000 datagrams a second, 13,000
segments with other servers and 2,700 with workers. I had overlooked that connections now fall silent, and send keepalives:
with 60 s between those instead of 10 s, the last figure is about 1,000.

## After an outage

A rack that lost its packets for 5 s cost a job 7.2 s. TCP retransmits after 0.2, 0.6, 1.4, 3.0 and 6.2 s, and repeats a SYN
after 1 s. A lower `TCP_USER_TIMEOUT` would also fail the connections of an overloaded server, and hasten evictions. Instead a
link reads `TCP_INFO` after a silent second, and if the kernel has retransmitted twice, it sends a SYN every 0.4 s and
reconnects once one is answered. A put then returned 244, 18 and 155 ms after outages of 1.8, 3.6 and 5.4 s. Replication
connections got only the faster SYNs. A reply that the server is retransmitting to a client with nothing unacknowledged
still waits for TCP.
