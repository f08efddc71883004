# The processor time of a call in a cold process

## Problem

A call of a worker that is an operating system process cost 338 µs over all components, against a floor of 90 µs for a UDP echo. That
saturates the machine of the rack benchmark. The target was 200 µs. **It is missed: a call costs 264 to 300 µs.**

## Method

`rack-failure` now reports the time by component. Variants ran *at the same time* on 16 cores, with 1,600 paced workers divided among them,
so that noise affects all alike. Each comparison is one run. The VM has no counters, so samples were classified by the instruction before them.

## Where a worker spends it

A paced call wakes its process twice and costs 236 µs. A worker that is behind its schedule skips the timer, and pays 140 to 170 µs. So
**an unsaturated machine has the higher cost for each call**, and the 172 µs of the first measurement were not the figure to compare with.

| Share of the samples | |
|---|---|
| After a load from the heap or a global | 34% |
| Kernel | 28% |
| Entries of functions, returns, the stack, and other instructions | 28% |
| libc and vDSO | 9% |

About 380 functions on 300 pages run in each call. The first touch of an object or of a distant function costs about 0.5 µs, which fits a
nested page walk with cold page tables. Tokio and the generator are about a third of the time.

| Change, each alone | Worker, µs | With it | Kept |
|---|---|---|---|
| Datagrams bypass the connection and its queues; inline queues; no allocation for `recvmmsg`; the agent link is polled only when woken; no scan of signal handlers at a reply | 244 | 228 | yes |
| Hot functions ordered by their exact symbols | 245; 214 | 222; 198 | no: the names contain hashes that change with each build |
| The same by patterns without hashes, in a linker script | 214 | 211 | no: they match 5 MB of other instances of generics |
| An executable at a fixed address, on top of exact ordering | 222 | 192 | no: it gives up ASLR, and no Python or C worker would gain |
| Direct calls instead of the GOT (`-C relro-level=partial` with `-z now`) | 235 | 228 | no: it needs flags for the whole build, and the run also had cheaper shims |
| The system allocator, whose heap is compact | 210 | 211 | no |
| Fat LTO | | | not measured: the link was stopped after 7 minutes |

The guesses that the size classes of mimalloc scatter the hot data, and that system calls dominate, were wrong. Fourteen `sigaction`s for each
call looked worst in `strace`, and were 3.5%. Not built: a blocking call without a runtime. The benchmark uses the async handle, so it would not show.

## Where a server spends it

Three servers used 211, 159 and 109 µs for each call at 7,900, 11,900 and 23,700 calls/s. So a call itself costs about 58 µs, and the rest
is spent for each round: four polls, the appends and the syncs. Waking the worker is a third of a socket thread.

Longer rounds by default were rejected. They would slow 6,400 cores by several percent to save two. But a server that waits for its cores already
delays each step. So a round may last 16 times the mean lateness of its wakeups, up to four times `--max-round` and an eighth of the call period.

| 6,400 workers, 20 servers, 32 cores; one run each, not alternated | Thousand calls/s | Server, µs | All, µs |
|---|---|---|---|
| Fixed rounds, no output sync | 103 | 127 | 300 |
| Adaptive rounds, no output sync | 104 | 113 | 285 |
| Fixed rounds | 105 | 124 | 294 |
| Adaptive rounds | 113 | 106 | 264 |

The rates exceed the offered 95,000 because the workers were still making up for their start. Workers took 133 to 145 µs, and agents 26 to 31 µs,
mostly for a peer checkpoint of each worker every 3.6 s.

## `put-take`

| 6,400 processes, 32 cores, alternated, before adaptive rounds | Thousand calls/s | p99, ms |
|---|---|---|
| tuplelog | 446, 461 | 32, 29 |
| Valkey | 279, 287 | 34, 32 |

That is 1.6 times, and the target is 2. On 16 cores the changes to the client took a call from 52 to 49 µs, in one pair of runs. A quarter of an
engine is the first touch of a session and of the last page of its determinants, which is four dependent misses away.

## What to try next

- A period of peer checkpoints that does not count time in the run queue. They cost about a fifth of the workers' cores here.
- The last page of a determinant log inside its session.
- Rounds that start together on all servers, so that a follower writes once for all its leaders.
