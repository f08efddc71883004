# The client runtime and its connections

Figures are from release builds on the 32-core VM while other builds ran (load average 5 to 17), over loopback, with a
throwaway echo program and the mock server of `crates/tuplelog/tests/runtime`. Ranges cover three runs.

## Who does the I/O of a call

**Problem.** A lone put has a budget of about 0.65 ms, a loopback round trip costs 0.09 ms, and nearly all of that is two
thread wakeups. One machine runs 6,400 workers. Yet uploads, prefetch, hint declines and lease renewals must go on while
the program computes.

| Option | Cost per call | Built |
|---|---|---|
| An I/O thread or task, and a channel to it | two more wakeups | only for `ClusterClient`, which is off the data path |
| The caller drives, and hands back to a thread after each call | two more wakeups, off the critical path but not off the CPU | no |
| The thread waits on the epoll descriptor, armed only between calls | two `epoll_ctl`; tokio does not expose the descriptor | no |
| The caller drives, and the thread looks from time to time | none | yes |

`Driver` spawns nothing. Sockets and its timer hold wakers that name a source in a ready list, and the list holds the one
task to wake. So a poll touches only the ready connections of up to 40, and moving the driver from the caller to the
background task replaces one waker. The async handle needs nothing more.

The blocking handle is the async one on a current-thread runtime, which one thread at a time can run. Its background
thread takes the runtime when it finds no call, and keeps it until a call has to wait. A call sends its request before it
claims the runtime, so that handover overlaps the round trip; a replayed call never claims it. The thread looks after
10 ms when there is background work, doubling to 500 ms while it keeps finding calls, and every 500 ms otherwise.

| Measured | |
|---|---|
| Blocking put of 1 KB to the mock server, p50 | 95-122 us |
| Bare framed TLS echo of 1 KB, p50 | 108-128 us |
| System calls per put (`strace -c`) | one each of `sendto`, `epoll_wait`, `recvfrom`; three `getpid` (the fork check) |
| Wakeups of the background thread in 20,000 puts (about 2 s) | 5-7 |
| Memory per async handle with one connection, server side included | 18.6 KB |

**The price.** A program that has been mostly in calls and then computes for long leaves its upload or a hint waiting for
up to 500 ms, once. The alternatives were not timed. `pthread_atfork` would remove the `getpid` calls, if a profile of
replay ever shows them.

## TLS interface

`tokio-rustls` wraps the buffered interface of rustls, which keeps a receive buffer per connection and copies into it. A
server has 15,000 connections. The unbuffered interface decrypts in the caller's buffer, so all connections of a thread
share one 256 KiB read buffer, and write buffers are freed when they drain. Only the unbuffered version was built.

| Measured, one connection, one thread per side | |
|---|---|
| Idle memory, both ends together (5,000 connections) | 8.6 KB |
| 1 KB echoes in batches of 256, the two sides taking turns | 404,000-468,000/s |
| 4 MiB frames, one way | 1.15-1.60 GB/s |

rustls 0.23 still allocates and copies once per record in each direction. In a profile, AES-GCM took three times as long
as `memmove`. Each received frame gets its own allocation instead of a slice of a batch: a payload is a slice of its frame,
and a cached 1 KB payload would otherwise pin 256 KiB.

## Handshake cost: a wrong guess

The guess was that the defaults of rcgen and rustls were P-256 and X25519. The first measurement gave 9.4 ms per
connection, and `perf` showed P-384 arithmetic: in these versions both default to it. For 6,400 workers and 20 servers
that would be 20 CPU-minutes at each start.

| Certificates | Key exchange | Sequential connect, both ends |
|---|---|---|
| P-384 | P-384 | 9.3-9.6 ms |
| P-256 | P-384 | 3.5-3.9 ms |
| Ed25519 | P-384 | 3.4-4.1 ms |
| P-256 | X25519 | 1.10-1.32 ms |
| Ed25519 | X25519 (chosen) | 1.03-1.07 ms |

Resumption is off: it cannot help a new process, and all servers share one name, so tickets would go to the wrong one.

## A wrong credential or a stale address

Both can look like a certificate that fails verification, but one must be an error and the other a retry. A timeout or a
failure count would misjudge a one-server cluster whose old port another cluster has taken. So the decision uses evidence.
An alert from a server that has proved to be of this cluster is a rejection. A foreign certificate is only a stale
address, unless no server of this cluster is known at all and the rendezvous entries (which carry a hash of the authority)
or most seeds are foreign.

Address books from seeds carry no timestamps, because the clocks of two hosts cannot order them. A server's own
announcement always wins; an address from another book replaces only one that has failed.

## The cost of a call in a separate process

A call costs four times as much in a process of its own as in a shared generator. With datagrams it makes four system calls
(`sendto`, `epoll_wait` and two of `recvmsg`), and half its time is in the kernel. No function in user space has more than
about 2%, which fits cold caches after each wakeup. The generators use the async handle, so the handover to the background
thread is no part of this cost.

Microseconds per call, for 120 processes at 4,000 calls/s in all, with the timer of the open loop. The variants ran at the same
time on each of three 8-core machines. The output of a fourth was garbled.

| Variant | Machine 1 | 2 | 3 |
|---|---|---|---|
| unchanged | 185 | 184 | 198 |
| no second `recvmsg` when no reply is outstanding | 183 | 182 | 198 |
| the timer is replaced only every 100 ms | 179 | 178 | 196 |
| the connection is not polled after a datagram is sent | 184 | 188 | 201 |
| all three | 180 | 176 | 194 |
| unchanged, without address randomization (`setarch -R`) | 151 | 161 | 166 |

Together the three gain 2% to 4%, and each adds a special case, so none was kept. A library cannot turn off the address
randomization of its program. Datagrams themselves took the cost from 140, 120 and 116 to 126, 119 and 102 in a closed loop of
3,200 processes on 32 cores.
