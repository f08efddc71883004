# The replay barrier replaces the hold

## Problem

A changed program must not let one worker log new calls while another can replay only with the old program. The *hold* of 0.3 to
0.6 did not know which logs a worker had, nor whether a program had changed, so it guessed both with five timers (1, 5, 10, 30 and
55 s) in 950 lines. Each timer was a known wrong answer: a program that diverged after it had run out mixed two versions.

With declared streams the set of logs is known, and with a pinned program only a resume can change it. Nothing is left to guess.

## Design

`ReplayBarrier` is a set of streams. An assignment has one, filled at each incarnation of a worker with several streams, and a job
has one, filled at each resume. One report, `Verified`, removes a stream from both, and one unlogged request waits for both. The
control shard also refuses a `spawn` or a commit behind a closed barrier.

The options below were compared by argument, except where a test is named.

| Question | Rejected | Chosen |
|---|---|---|
| When is a stream verified? | At its first new call after an update. With several streams that deadlocks, if stream 1 waits by MPI for the new call of stream 0. It also adds no invariant: once all logs match, they are a history of the new program, and a crash before its first new call is no worse than one after it. | At its frontier. With an empty log, at `complete_restore`, which a single stream implies by its first call. The old rule about a first call applied only to that case. |
| Checkpoints of a replay, if a worker fails behind the barrier | A `void_replay_incarnation` for each process, as before. | Nothing. The old program returns only through a stop, which voids every peer checkpoint, and no durable one is committed behind the barrier. A failed replay still voids its own. |
| When are slots lent? | After 30 s without a replay, as before. Or as soon as any worker is verified: that evicts workers while agents are still registering. | When the scheduler finds no free slot and no awaited worker has one. Loans go in waves, and are returned when the barrier opens, because a borrower may block on a tuple of its lender. |
| Workers without streams | Not starting them: a replay may need their files. Finishing them at once: a reverted program would keep their results. | They run, lend no slot, and wait in the state `Exited`. A stop before the barrier opens runs them again. |
| Workers that are spawned behind the barrier | | There are none, except those of an external process. They have no history, so they wait and are not awaited. |
| An acceptance whose barrier never opens | A map of replaced values in the job. | A provisional field in each log, which the next resume confirms or discards. |

## Wrong guesses

- **"`finish` can wait at the barrier."** The argument against deadlocks is that a logged call depends only on completed calls. But
  `finish` is not logged. A thread finished stream 1, the main thread joined it and then put on stream 0, and the replay hung for
  ever. A run with real processes found it. The model test did not, because its streams are independent. Now the control shard
  accepts `finish` at any time as a verification, and defers the *success* of the worker, with the state that workers without
  streams already had.
- **"A verified worker stays verified, since its program is pinned."** That is safe, but an existing scenario showed what it
  loses: a worker that fails just after its frontier no longer keeps the others back. Each new incarnation is awaited again.
- **"A suspension needs no late additions without further handles."** A worker that is first opened during it needs one too.

## Cost

One command on the working copy, with its difference encoded and applied, on one core of a loaded machine, built with
`opt-level = 1`, one run each. The job had just been resumed.

| Workers × streams | Open | Logged bytes of an open | `Verified` | `finish` | Resume |
|---|---|---|---|---|---|
| 100 × 1 | 9 µs | 48 | 8 µs | 7 µs | 0.2 ms, 1 kB |
| 100 × 64 | 8 µs | 44 | 11 µs | 10 µs | 12 ms, 20 kB |
| 6,400 × 1 | 14 µs | 52 | 11 µs | 11 µs | 24 ms, 89 kB |
| 100,000 × 1 | 16 µs | 55 | 12 µs | 12 µs | 396 ms, 1.7 MB |
| 8 × 4,096 | 9 µs | 45 | 11 µs | 133 µs | 51 ms, 115 kB |

`finish` scans the marks of its worker, which shows only at the limit of 4,096 streams.
