# Children of a fork that hang

## Problem

The [audit](audit.md) once saw all 64 takers of a forked client stop without a warning. That build predates the fix of the
`parking_lot` condition variable ([review](review-changes.md#the-forked-child)), and nobody had shown that this was the only cause.

## Reproduction

The earlier stress test forked while the parent's handles were idle. This one forks while 16 threads open, put, checkpoint and take,
from the start of the interpreter on. Each child does the same on 8 threads, and counts as hung after 8 s.

| Build | Children | Hung |
|---|---|---|
| 77f61fe, release | 912, and 792 with backtraces | 5, and 8 |
| with the changes below, unoptimized | 928 | 0 |

| Inherited state | Of the 8 backtraces | Change |
|---|---|---|
| The mutex of PyO3's reference pool. The client drops Python's `bytes` without the GIL, which queues them there. | 6 | That drop holds `defer_fork`, a read lock that a `pthread_atfork` handler takes for writing. |
| The `PyOnceLock` of a lazy import, which releases the GIL while it initializes. | 2 | A `OnceLock` that is set with the GIL. |
| The global table of `parking_lot`, which a contended session lock enters. | by reading | Locks of `std`. |
| The first initialization of tokio's globals, of the TLS algorithms and of the fork handler. | by reading | `defer_fork`, and `pthread_once`. |
| The warning queue, the thread ids of `tracing-subscriber`, and the lock of standard error. | by reading | `defer_fork`, a subscriber without global state, and a duplicated descriptor. |

Refusing every open in a child whose parent was in a call would have been simpler, but `multiprocessing` forks like that, and the
docs allow it. Holding `defer_fork` around all I/O would put a shared cache line into every call.

Neither observed cause explains the audit's run. Both stop a child at its first calls, and those takers had already parked. The
corruption through `parking_lot`, which can strike at any later time, remains the best explanation, and is not proven.

## Wrong guesses

- The allocator, rustls and the resolver appeared in no backtrace as the cause.
- The first regression test dropped thousands of `bytes` fields in `put_many`, and passed on 77f61fe. With checkpoints it fails
  there in 3 of 3 runs, within 22 of its 200 forks. Presumably the thread must reach the pool before any other allocation: `fork` holds
  the locks of `malloc`, and stops it at its first one.

## The stall of paused takers

A model that tested 9b88d96 reported 2 failures in 1,868 runs of that scenario, without a cause. After the fixes of the
[inherited connections](bugs/forked-child-kept-connections.md), the [nested deferral](bugs/fork-during-open.md) and the
[imports](bugs/python-imports-in-calls.md), `probe_paused_takers` passed 1,133 of 1,133 runs: 8 clusters at a time for 15 minutes, in the
development profile, on a busy machine. At the earlier rate, such a series passes by chance about three times in ten, so this proves no fix.

**A cause in the test.** Six loops of that test, started in the background, all failed in the same second with the audit's result: no taker got a job, all 100 remained, and nothing warned. Each
client had died of SIGHUP. The shell that had started them had exited during their pause, which orphans a process group with a stopped member. An exit of the launcher at that moment
repeated it on purpose, and the same trial passed once the client had a process group of its own. The earlier failures kept no exit code, so it is likely, and not proven, that they had this cause.

Besides those six, 3,237 runs on the release build of fbab1312 had no stall, on a loaded machine. At 1 in 1,000, such a series has a probability of 4%.
One of them failed in another way: a taker was given a tuple 4 s into its pause. By reading, the lease of an invited attempt doubles, and may exceed the 4 s that the test waits. That delays a tuple, and loses none.
