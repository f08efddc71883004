# Threads, rounds and polling

**Problem.** With 20 servers and a process for each client, a profile on five cores showed 1.2 syncs, 14 context switches and
10.7 packets per call, half of them pure ACKs: each server woke for each request and committed it almost alone. The old rounds
of 500 µs started at 16,000 requests/s in one thread, which no thread of such a cluster reaches. One process, at the other end,
spent most of its 0.7 ms in wakeups.

Figures are thousands of verified calls per second on an idle 32-core VM, with three servers of `--threads 10` and 6,400
processes unless stated. Except in the last section each is **one run of 1 to 4 s**, and the same code gave 357 and 407 within
minutes, so a difference below 10% is only a hint.

## Which threads own the sockets

We expected run-to-completion to win: each thread reads sockets, runs an engine and replies, with no handover. A prototype
had gained 32 to 60% on five busy cores. One event loop now does either job or both, so the layouts could be compared.

| Engines; threads with client sockets | `put-take`, TCP | `put-take`, UDP | `hot-key`, TCP | `bag --tasks 640`, UDP |
|---|---|---|---|---|
| The old runtime, with a task for each connection: 3; 5 others | 317 | | 164 | |
| 3; those and 2 others | 353 | 394 | 143 | 193 |
| 3; those and 7 others | | | 172 | |
| 6; those | 366 | 359 | | |
| 3; 3 others | | 446 | | |
| **3; 5 others (kept)** | 402, 353 | 439 | | 183 |
| 3; 7 others | 357, 407 | 403 | | 165 |
| 3; 9 others | | | 231 | |
| 3; 13 others | 300 | | 234 | |
| 2; 4 others | | 376 | | 188 |

It lost. A client has one socket for a server, so most calls cross threads anyway. And the engine of a hot key is the one thread
whose work cannot be shared, so sockets on it subtract from the limit directly. Engines share a thread with sockets only on one
or two cores. With 20 such servers and 6,400 separate processes, one thread for everything gave 82 against 109 for two (the
first had rounds of 8 ms). More socket threads than needed cost wakeups: 53,000 a second with 13, and 12,000 with 5.

TLS handshakes and chunks moved to threads of their own. In the 20-server runs those used 2 to 3 cores.

## The length of a round

A rate cannot choose it: 64 processes with 1 ms per call and 6,400 with 100 ms give the same rate, and 2 ms would halve the
first. What a process can afford is a share of its own call period. A server sees only some of the calls, but sequence numbers
count them all, so two requests give the period. A round is a quarter of its lower quartile.

Only the *admission* of requests waits for the round, because that alone decides the number of entries, and so of Raft packets
and syncs. If every step waited, a call would take about three rounds longer for the same saving.

| Change, each alone | With | Without |
|---|---|---|
| Rounds, `put-take`, 7 socket threads | 357 | 307 |
| Rounds, `put-take`, 6 saturated run-to-completion threads | 364 | 368 |
| Rounds from 0.5 ms up, polling every 0.5 ms, 512 processes | 120 | 154 |
| 4 polls per round instead of 8, 13 socket threads | 337 | 300 |
| the same with 7 socket threads | 403, p99 29 ms | 405, p99 35 ms |
| the same with 20 servers and separate processes | 130 | 121 |
| 2 polls instead of 4 | 384 | 439 |
| A maximum of 8 ms instead of 4, 20 servers and separate processes | 121 | 116 |
| 1,024 connections in a pass instead of 128 | 330 | 364 |
| Time slices of 200 µs | 357 | 346 |

The third row was a wrong guess: a commit has five steps, and each waited for a poll. Now there is no round below 2 ms.

Rounds, duplex replication connections and the new event loop together took 20 servers with separate processes from 74 to 109
on TCP. Duplex connections were not timed alone; in the prototype they removed a third of the pure ACKs and no processor time.

## One process

| p50 | ms | Cores of the three servers |
|---|---|---|
| Separate threads | 0.68, 0.78 | 1.1 |
| One thread for the sockets and all shards | 0.71, 0.62 | 1.1 |
| The same two on tmpfs | 0.43; 0.39 | |
| No inline write (against 0.71) | 0.79 | 1.2 |
| Polling for 200 µs after any work | 0.65 | 2.1 |
| **Polling for 1 ms (kept)** | 0.46 | 3.1 |
| Polling for 1 ms, no inline write | 0.52 | 5.0 |

An earlier attempt with 300 to 500 µs had gained little ([small-operations.md](small-operations.md)), presumably because a
thread must outlast a whole call to catch the next. Polling is limited to servers with no more clients than cores.

The inline write costs 64 processes 7 to 10% (34 and 32 against 36 and 36). It stays on for serial work.

## A hung write

An inline write used to stop its engine, and would now stop sockets too. The event loop therefore lives behind a mutex that its
thread releases during the write, and a standby thread takes it if one write spans two of its checks. `io_uring` would avoid
both threads, but needs a second implementation of the log writer, which the simulator would not run.

That exposed a fault which a hung writer thread had always had. A blocked take tests its shard with a confirmed read, which needs
no write, so the take waited past its deadline. A tuple leader now starts no confirmation while an entry has waited 1 s.

## The hot key

Its engine is at 100% of a core, with 22% of that in `memmove` and 10% in TLS for the followers. Entry buffers now start with the
size of the previous entry; that was not timed alone. The next step would be to encrypt appends on other threads.

`prefetch_state` ([engine-cache-misses.md](engine-cache-misses.md)) was deleted as below the noise, and not timed again.

## All changes together

Alternated with 77f61fe, in runs of 1 to 8 s. The new side also has datagrams, and every other change since that release.

| `tuplelog bench` | Figure | 77f61fe | c26e483 |
|---|---|---|---|
| `put-take --processes 6400` | thousand/s | 333, 380, 395 | 431, 469, 455 |
| | p99, ms | 43, 35, 36 | 29, 26, 26 |
| `put-take --processes 512` | thousand/s | 150, 175, 181 | 168, 184, 175 |
| `put-take --processes 8` | thousand/s; server cores | 5.9, 6.3, 6.8; 4.3 | 6.9, 6.8, 7.0; 12 |
| `put-take --processes 1` | p50, ms; server cores | 0.65, 0.66, 0.61; 1.1 | 0.44, 0.45, 0.45; 2.7 |
| `hot-key --processes 6400` | thousand/s | 175, 187, 191 | 243, 243, 253 |
| `bag --processes 6400 --tasks 640` | thousand/s | 161, 190, 220 | 195, 210, 217 |
| `large-values --retention-limit 32MiB` | operations/s | 1,611, 1,706, 1,585 | 1,577, 1,623, 1,614 |
| `put-take --processes 256 --batch 64 --retention-limit 16MiB` | thousand/s | 1,263, 1,379, 1,267 | 1,262, 1,227, 1,257 |

| On a busier host | Figure | 77f61fe | accc79d |
|---|---|---|---|
| The same batches | thousand/s | 1,022, 1,244, 1,206 | 1,173, 1,147, 1,129; without rounds 1,147, 1,183, 1,167 |
| `mixed`, 20 servers, 6,400 separate processes | thousand/s | 77, with the most contention | 121 |
| `mixed --processes 6400 --rate 900000` | thousand/s; worst second | 266; 255 | 326; 302 |
| `worker-kill` | replay of 2 MB, thousand calls/s | 523 | 457 |

Batches were slower in five of six pairs, by 0 to 11%, and rounds do not explain that. The deleted prefetch and the presized entry
buffer are suspects; neither was tested. Polling is expensive for 8 processes: three times the processor time for a tenth more calls.
With 20 servers the clients alone use 120 µs per call, which would fill 30 cores at 250,000 calls/s.
