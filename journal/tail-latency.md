# Tail latency of small calls, alone and in a checkpoint storm

**Problem.** `mixed --tuple-bytes 1024` had a p99 of 28 to 39 ms far below saturation, and a checkpoint storm multiplied it by 4.5.
Neither had a known cause. **Result.** The best p99 is now 13 ms at 120,000/s, so 10 ms is missed. A storm multiplies it by 1.5.

Temporary timestamps recorded one call in seven at the generator, the network thread, the engine and the reply, and every file
operation and long engine iteration. Figures are from 32-core VMs that ran nothing else, with 6,400 processes, one run each of 5 s.
Their hosts had other tenants, and that turned out to matter more than any change: see the last table of the next section.

## Three causes

| 150,000/s, first VM; p50 / p99 in ms | Total | Late start | Engine queue | Commit | Reply | Frame |
|---|---|---|---|---|---|---|
| before | 8.6 / 28.8 | 3.5 / 9.4 | 0.09 / 7.7 | 2.7 / 15.1 | 0.15 / 3.3 | 0.45 / 4.0 |
| mimalloc never purges | 7.8 / 28.1 | 3.2 / 9.1 | 0.07 / 7.0 | 2.0 / 12.2 | 0.12 / 3.2 | 0.38 / 3.2 |
| no huge pages | 8.4 / 22.9 | 3.4 / 8.7 | 0.08 / 2.6 | 2.3 / 10.1 | 0.14 / 3.2 | 0.41 / 3.2 |
| and a slice of 200 µs in the servers | 8.2 / 16.6 | 3.5 / 8.9 | 0.08 / 1.5 | 2.0 / 6.6 | 0.13 / 1.5 | 0.33 / 1.9 |
| and in the generators | 8.3 / 18.6 | 3.5 / 8.9 | 0.09 / 2.1 | 2.3 / 9.2 | 0.15 / 1.7 | 0.41 / 3.3 |
| that, without zeroed segments | 8.5 / 19.7 | 3.6 / 9.2 | 0.07 / 2.1 | 2.6 / 9.1 | 0.14 / 1.7 | 0.64 / 3.4 |
| or with snapshots at idle priority, in 256 KiB writes | 8.3 / 20.0 | 3.6 / 8.7 | 0.07 / 1.9 | 2.2 / 8.0 | 0.12 / 2.0 | 0.44 / 2.8 |

**The generator started its calls late.** Nothing moved that column, and half as many generators raised it to 5.8 / 27. Phases followed
the worker index and a generator has a range of indexes, so its 200 calls were all due within 1/32 of the period, on one thread. They now
follow multiples of the golden ratio. The offered load is the same, and the late start is 0.9 / 3.9 ms at 120,000/s, mostly timer rounding.

**A woken thread waited for a time slice.** A scheduler trace showed threads woken onto a busy core while others were idle (this kernel
packs virtual CPUs), and waiting 3 to 4 ms at p99. A call has six such handovers. With a short slice a thread preempts at once. On the
second VM it gave a p99 of 53 against 64 ms. At saturation it costs nothing: 329,000 and 348,000/s against 334,000 and 333,000.

**The first touch of a huge page stopped an engine for 30 to 50 ms** on a VM whose host backs memory lazily; a C loop measured 29 ms per
page at the median. On the VMs of these tables the longest iteration was 16 to 31 ms. Huge pages stay on all the same. Without them
the saturated rate fell 4% (345,000 and 362,000/s with them), and the 6 ms above did not repeat: 53 against 55 ms on the second VM, and
121 against 89 on the third. `MIMALLOC_ALLOW_THP=0` in the environment of a server turns them off.

**Wrong guesses.** Zeroing, snapshots, handshakes and the file system's journal were the suspects. Zeroing helps, this file system has
no journal, a snapshot's priority changed nothing, and no connection was accepted in the measured interval.

| After the changes | Wait of the VM's CPUs for the host | p50 / p99, ms | Late start | Commit |
|---|---|---|---|---|
| second VM, 120,000/s, no huge pages, before a storm | 0.06 cores | about 4 / 13.0, 12.8, 13.4 | 0.9 / 3.9 | 2.3 / 8.7 |
| second VM, 150,000/s, its first runs | 1.0 cores | 7.1 / 55 | 1.3 / 25 | 2.5 / 17 |
| third VM, 150,000/s, 20 s | 2.8 cores | 15 / 89 | 2.2 / 49 | 4.4 / 17 |
| the same without huge pages | 4.7 cores | 23 / 121 | 3.0 / 78 | 6.6 / 20 |

The stages of the first row include its storm. These runs have 16 generators instead of 32, each half busy, and the larger part of
the tail is outside the servers. What remains inside is the commit: four handovers between threads on a machine that is 60% busy.

## Checkpoint storm

Admission is unchanged. The old ratio of 4.5 did not reproduce, even before the changes above (1.0, with the generator's late starts
hiding the effect), so its cause is not known. It came from a run whose steady p99 was already 72 ms. In a storm the frames of tuple
logs stay at 0.5 / 2.4 to 4.2 ms, so the disk is not the limit. Second VM, 120,000/s, no huge pages, the first 5 s of the storm:

| Storm | Budget per server | Worst second | p99, steady and in the storm | New chunk segments per second |
|---|---|---|---|---|
| 6,400 x 1 MiB | 1 MiB (kept) | 99.9% | 13.0 and 19.1 ms | 25 |
| 6,400 x 1 MiB | 4 MiB | 99.8% | 12.8 and 25.1 ms | 50 |
| 64 x 100 MB | 4 MiB | 98.7% | 13.4 and 17.8 ms | 46 |

Four times the budget doubles the upload rate and stays within the target here. We kept 1 MiB, because the run on separate machines
missed the target even with that. On the third VM the full storms did not end within 36 s, and on a shared machine not within 60 s.
With `--replay-budget-seconds 600`, which prevents second checkpoints, one ended after 35.4 s. By the code, a request carries the
retention of the moment when it was sent, so a second checkpoint overtakes first ones that have waited since the storm began. Next:
give most turns to the oldest request once a backlog has lasted a few seconds, and double the budget. Neither was built.

## One process

p50 in ms of `put-take --processes 1 --seconds 2`, alternating. The target is 0.49.

| | First VM | Second VM | Server cores |
|---|---|---|---|
| unchanged | 0.79, 0.76, 0.74 | 0.60, 0.60, 0.61, 0.71 | 1.1 |
| `O_DSYNC` instead of `fdatasync` | 0.74, 0.65 | 0.59, 0.59, 0.63, 0.69 | 1.1 |
| engines and network threads poll for 1 ms after any work | 0.76, 0.58 | 0.55, 0.50, 0.68, 0.69 | 2.0 to 2.4 |
| no zeroed segments | 0.99, 0.83 | | 1.1 |

| A C program: three threads commit 4 KiB each | p50 in ms, three runs |
|---|---|
| `pwrite` and `fdatasync` | 0.217, 0.237, 0.192 |
| `RWF_DSYNC` | 0.204, 0.208, 0.205 |
| io_uring with `RWF_DSYNC` | 0.261, 0.216, 0.243 |

None was kept. One system call saves about 0.01 ms, because the kernel sends the same requests, and it would no longer tell a full disk
from a failed sync. io_uring was slower, so it was not built into the server. Polling removes the wakeups of four handovers, which
bounds what fewer handovers could gain: at most 0.1 ms on the second VM, in two runs of four. The frame takes 0.29 of 0.73 ms. The rest is
six wakeups and eight messages, with no single large term. An engine already serves its peers' sockets itself.

## The order and the budget of checkpoint admission

Before any change, at 50,000 to 150,000 calls/s, full storms kept 96 to 99.9% in their worst second (88% in one overloaded run),
but had not committed after 36 and 60 s. Requests that have waited 3 s now get three turns in four. At 120,000 calls/s:

| Budget doubles after | Length of the run after the storm began | Worst second | p99, steady and in the storm, ms | All committed |
|---|---|---|---|---|
| 10 s | 36 s, three runs | 65, 70, 68% | 17 and 1,394; 17 and 1,846; 11 and 780 | no |
| 30 s (kept) | 52 s, two runs | 99, 96% | 82 and 55; 111 and 85 | no |
| 30 s | 90 s | 72% | 35 and 141 | 58.7 s |
| 30 s, 64 x 100 MB | 80 s | 65% | 21 and 765 | 57.7 s |

The guess that a faster growth was free came from the first 5 s of a storm at 4 MiB, and was wrong over a whole one. The runs that
reached a budget of 4 MiB or more all lost a third of their worst second, and those that ended at 2 MiB did not. Which resource
the larger uploads exhaust was not traced. The new order was not timed by itself against the old one over a run long enough for both to end.
