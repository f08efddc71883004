# Small operations: what a message costs

**Result of the first attempt** (the second is further down, and the last figures are in [baseline.md](baseline.md)). One process got 12% faster, and a server with two or three cores about 14%. The rate at 6,400 processes did not
move, and all three targets are missed. The same quiet machine gave Valkey 264,000-278,000/s at p99 32-34 ms, and
0.96-1.0 ms for one client, so the targets are higher than first estimated.

| Row | Target | Measured | Bound by |
|---|---|---|---|
| `put-take`, 6,400 processes | 540,000/s, p99 16 ms | 288,000-335,000/s, p99 43-55 ms | 73-83 µs of CPU per call; 5 of 32 cores idle |
| one process | p50 0.49 ms | 0.63-0.79 ms | eight wakeups; the disk adds 0.3 ms |
| `mixed`, 1 KiB, 300,000/s | p99 10 ms | saturates at 266,000-273,000/s | the same CPU per call |

Figures come from an idle 32-core VM with 6,400 processes, or an idle 8-core VM with 1,600 ("8 cores"). Both are AMD EPYC
with three servers and the load on loopback. Most runs measure 4 s (1 s for one process), and all were verified. The host
has other tenants: unchanged code gave 254,000 to 343,000/s, mostly following the time that the VM's CPUs waited for the
host. So on 32 cores a difference below 10% means nothing, and CPU per operation is the steadier figure.

## Roofline at 6,400 processes

| 8 cores, 1,600 connections, three runs | µs of CPU per round trip or operation | Rate per second |
|---|---|---|
| TCP echo in C: epoll, 1,100 bytes one way and 100 back | 23.5-24.7 | 309,000-319,000 |
| The same on Unix sockets | 10.0-10.3 | 736,000-770,000 |
| `put-take` | 71-79 | 89,000-98,000 |
| `put-take --batch 3`, 600 processes | 33-34 | 188,000-193,000 |
| `put-take --batch 8`, 200 processes | 19-22 | 247,000-306,000 |

These fit 58 µs per call plus 14 µs per tuple. 540,000/s on 32 cores allows 59 µs with no core idle. One profile:

| µs per operation | Kernel | User |
|---|---|---|
| Generator, with the client and the verification | 15 | 18 |
| Network threads | 16 | 8 |
| Three tuple engines | 3 | 10 |
| Log writers and background jobs | 3 | 1 |

A call is two `sendto` and two `recvfrom`. On 32 cores all threads together are scheduled about 75,000 times a second, 0.2
per operation, so wakeups are already amortized. The profile is flat: the wakeup path has 4 µs and the next symbol 2 µs,
and AES-GCM is about 2 µs in all. The functions near the top are those that first touch the state of a handle, a
connection or a session row, however little they compute. That suggests cache and TLB misses, since every connection
is used once in 17 ms, but the VM has no counters to confirm it.

In a closed loop the mean latency is 6,400 over the rate: 19 ms now, and 12 ms at the target.

## Attempts at 6,400 processes

| Change, each alone | 32 cores, thousand/s | Unchanged, nearby runs | Verdict |
|---|---|---|---|
| 8 network threads instead of 5 | 237, 156 | 257, 254 | no gain |
| 3 network threads | 225, 282 | 257, 254 | no gain |
| 6 tuple engines instead of 3 | 221, 199 | 257, 254 | worse: 54-56 µs in the servers against 44-45 |
| 2 tuple engines | 245, 292 | 257, 254 | within the noise |
| tokio polls sockets every 512 tasks instead of 61 | 272, 317 | 257, 254 | looked like a gain |
| the same with 1,024, in the generator too | 260, 334 | 334, 343 | it was the host |
| Busy polling for 500 µs in engines and network threads | 272, 310 | 334, 343 | worse |
| Engines always write their logs themselves | 291, 338 | 334, 343 | no gain |
| Segments are zeroed only for frames under 16 KiB, not 128 | 328, 341 | 334, 343 | no gain; 613-633 MB/s written against 686-1,012 |
| Data on tmpfs, as a diagnosis | 330, 385 | 334, 343 | the disk is not the limit |
| Generators pinned, one to a core | 310, 316 | 318, 335 | no gain |
| Each generator in its own session (scheduler autogroup) | 284, 282 | 318, 335 | worse |
| 16 generators instead of 32 | 319, 368 | 318, 335 | perhaps 5%, and p99 37-42 ms; left, as it changes only the load |
| 13 generators | 284, 340 | 318, 335 | no gain |
| Fat LTO with one codegen unit | 291, 297, 320 | 288, 290, 298 | 2%, within the noise; the build takes 4 minutes instead of 1 |

| Change, each alone | 8 cores, thousand/s; unchanged: 84, 85, 93 |
|---|---|
| glibc malloc instead of mimalloc | 80, 86, 87 |
| jemalloc with huge pages | 87, 88, 100 |
| tcmalloc | 86, 86, 93 |
| mimalloc without huge pages (it uses them by default) | 82, 86, 91 |
| mimalloc never purges | 81, 86, 90 |
| Reno instead of the machine's BBR | 85, 88, 93 |
| One uncommitted entry per shard instead of two | 81, 83, 87 |
| **Two network threads instead of one (kept)** | 94, 101, 105; later 89, 98, 98 against 85, 86, 89 |

The fork check no longer makes three `getpid` calls per call. `__getpid` had 0.2 µs in the profile, without its kernel
part; the change was not timed alone.

**Wrong guesses.** The allocator was the top user symbol, and mimalloc does not reuse the last freed block first, so an
allocator that does should have won. None did. The idle cores looked like too few threads or a slow disk. But `schedstat`
shows the generators running on 12-13 cores and waiting for 16-18 more *while* 4-6 cores idle, and pinning them raised
the idle count to 8. So runnable threads queue on some cores while others have nothing to do. We did not find a setting
within the product that changes this. Pinning the server threads was not tried.

## Second attempt at 6,400 processes

Idle 32-core VM, 3 or 4 s after a warm-up of 5 or 6 s, three alternated runs, all verified. The host sped up during the
second table (its first pair waited 43 s for the host), so compare along a column.

**The benchmark handicapped itself.** It ran 32 generator threads, and the peers' clients 16. The kernel of these VMs
(`sched_vcpu_pack=15`) wakes a thread onto a busy core while others idle, so every thread beyond the core count adds
queueing. The first table changes only the set-up.

| Set-up | Thousand operations/s | p99, ms | Cores used |
|---|---|---|---|
| 32 generators; 5 network threads and 3 engines per server | 215 (busy host), 323, 356 | 66, 47, 37 | 20-26 |
| The same, with `SCHED_BATCH` for generators and network threads | 308, 339, 355 | 53, 47, 39 | 23-26 |
| The same, with a small cache and an allocator that never purges | 321, 348, 360 | 51, 46, 35 | 24-26 |
| 13 generators; 4 network threads and 2 engines | 368, 378, 394 | 32, 29, 30 | 24-26 |
| The same, each thread pinned to a core | 414, 395, 414 | 27, 29, 29 | 25-27 |
| 11 generators; 4 and 3; pinned | 359, 351, 344 | 44, 47, 40 | 26 |

The default is now 16 generators. Pinning gives 5 to 12%, but a server cannot know which cores are its own, so it is left to
`taskset`.

| Change, with 16 generators | Thousand operations/s | Network threads: µs; thousand wakeups/s |
|---|---|---|
| None | 297, 370, 394 | 22-25; 22-30 |
| A relay ([its entry](relay.md)) | 293, 335, 363 | 16-19; 34-47 |
| Prefetch of session and TLS state, reused buffers, and a timer that is not moved | 344, 387, 403 | 22-24; 26-29 |
| **Network threads work in rounds of at least 500 µs (kept)** | 371, 404, 433 | 20-22; 9-11 |
| Those rounds in the engines too | 374, 393, 411 | 21-22; 10-12 |
| Rounds in both, with the prefetch, buffers and timer | 381, 415, 415 | 21-22; 10-11 |
| The same with rounds of 1 ms | 383, 408, 412 | 20-22; 7-8 |
| The same with 500 µs, 4 network threads and 2 engines | 366, 397, 367 | 20-21; 3 |

A wakeup here is an interrupt to a halted virtual CPU, and the *sender* pays for it: with 64 processes it is 28% of the
generator's profile. A thread with spare time spends it on being woken for smaller batches, and takes that CPU from the
saturated generators. Sleeping on a timer ends that, as interrupt moderation does in a network card. It starts at 16,000
requests a second in one thread (the experiment used 8,000), where a commit already takes milliseconds.

The prefetch and the buffers did not change the ratio of user to kernel time in the generator (1.01), so the 2 to 4% of that
row is noise or the timer. We kept none of the three: a timer that is not moved wakes a real worker while it computes.
By source line, the generator's 15 µs of user time has no line above 0.3 µs; the allocator has 1.1 and AES-GCM about 1.2. It
is spread over the first touches of the many small allocations of one handle. jemalloc gave a ratio of 0.99, and
mimalloc without huge pages 1.11.

**io_uring.** A C echo with 6,400 connections and the message sizes of `put-take` measures the most that it can give:
multishot receives into provided buffers, registered files, deferred task work, and one system call per round. Two runs of 1 s
each, beside builds at idle priority:

| Server; client | Threads | Thousand round trips/s | µs in the server | µs in the client |
|---|---|---|---|---|
| epoll; epoll | 15 + 32 | 792, 978 | 12.1, 12.3 | 13.2, 12.4 |
| io_uring; epoll | 15 + 32 | 818, 963 | 10.9, 12.3 | 13.2, 12.9 |
| io_uring; io_uring | 15 + 32 | 1,030, 1,124 | 10.2, 10.6 | 11.8, 12.4 |
| epoll; epoll | 16 + 16, pinned | 1,160, 1,363 | 12.7, 10.8 | 10.9, 11.3 |
| io_uring; io_uring | 16 + 16, pinned | 1,252, 1,378 | 11.2, 10.6 | 10.5, 11.0 |

It saves at most 2 of a server's 12 µs, which is 3% of a call, because the time is in TCP and not in entering the kernel. A
real worker has one call in flight and nothing to batch. That does not pay for a second network path, so it was not built
into the product.

**What remains.** A call costs 64 to 67 µs: 30 in the generator (half kernel), 20 in a network thread (14 kernel), 12 in three
engines and 2 in the writers. The echo needs 23 of the 29 kernel µs. With no core idle that allows 490,000/s; 4 or 5 cores do idle,
while runnable threads wait for 9 cores' worth of time.

## One process

The servers' 1.2 cores are no busy loop. A call woke ten threads in a row, and about as many again for the third replica
and the leader's own write, each on a halted virtual CPU. In the profile the top symbols are the context switch, the
virtio doorbell and the wakeup. The 40-50 MB/s are 1,400 frames a second, padded to 4 KiB, on three replicas (17 MB/s),
plus, by our reading of the code, the zeroing of the next segment, which in a young log is twice as large as the current one.

| p50 in ms, 32 cores, four runs | | Server cores |
|---|---|---|
| A writer thread for every frame | 0.87, 0.74, 0.82, 0.72 | 1.2 |
| Busy polling, 500 µs in network threads and 300 µs in engines | 0.74, 0.75, 0.74, 0.70 | 2.6-2.8 |
| The engine writes every frame | 0.69, 0.64, 0.67, 0.65 | 1.1 |

We kept the last, but only for a tuple engine that has no other work, whose log has no backlog, and whose previous write
took at most 1 ms. Alternated with its parent it gave 0.64, 0.72, 0.63, 0.64, 0.67 and 0.72 ms, against 0.73, 0.72, 0.81,
0.74, 0.80 and 0.74. Server CPU per operation fell from 890-1,000 µs to 720-820 µs.

The price: if the disk hangs during such a write, the engine hangs with it, and its shards elect other leaders. Before, a
leader kept committing through its followers. A slow disk costs this once, until a write is fast again. The simulator does
not run this code, and no test hangs a real disk.

`O_DSYNC` was not tried: the virtual disk reports no FUA, so the kernel would send the same write and flush.

On 8 cores the engine's own write gave 0.95, 0.64 and 0.64 ms against 1.38, 1.16 and 0.88, and 0.33-0.37 ms with the data
on tmpfs. So about 0.3 ms is the write and flush of a virtual disk that the three replicas share. Reaching 0.49 ms on
it would take half of the remaining 0.35 ms, and busy polling, which removes wakeups, gained at most 0.13 ms.

## The open loop

`mixed` at 300,000/s asks for more than this machine completes, so its p99 (1.4-1.7 s after 8 s) is the length of the
backlog. Below saturation it is still far from 10 ms. On 8 cores, with two network threads and before the other changes:

| Offered per second | p99 in ms | With Reno | Without zeroed segments | Cores |
|---|---|---|---|---|
| 30,000 | 28, 29, 39 | 22, 24, 74 | 21, 38, 56 | 4.7-5.2 |
| 50,000 | 33, 121, 207 | 38, 93, 102 | 65, 79, 131 | 5.6-6.3 |

At 30,000/s an operation costs the servers 105-125 µs, three times as much as at saturation, presumably because batches
are small. The tail was not traced to a cause. Holding requests briefly to fill batches at medium load is the next thing
to try.

## An unexplained test failure

After these changes, at `66d9426`, `workloads_that_kill_nodes_verify_every_tuple` failed once, at a load average of about
300 on 32 cores. Its message was filtered out and is lost. Five runs made to capture it passed, as had one before the
rebase. The cause is unknown, and the engine's own write is not ruled out.
Four more runs at 75c3c2d, beside a release build, the audit and the fault harness, passed too.
