# Two levels of checkpoint

## Problem

Every checkpoint was written to the disks of three servers, and a server has 320 workers. With 10 MB per process,
`bench rack-failure --processes 960 --servers 3` recovered in 74 to 75 s, from checkpoints as old as the run. At 100 MB
every 25 s, the target workload would need 77 GB/s of server writes. The worker machines have 40 times the network cards, and
the log makes any prefix of the history a valid starting point, so a checkpoint on them needs no durability.

## From the worker to its agent

`checkpoint-buffers.md` has since replaced the sealed copies and the quota, and `bulk-scheduler.md` the pacer.

None of the rejected options was built.

| Option | Verdict |
|---|---|
| The worker sends to a holder itself | The calling thread does the I/O of a session, so it would encrypt 100 MB between calls. Nothing could limit the rate of a whole machine. |
| Files in `/dev/shm` | They survive the agent, but also a killed allocation, as leaked memory. Containers give it 64 MB. |
| A sealed `memfd` over a Unix socket (chosen) | One copy, on a blocking thread, and no leak. A restarted agent has nothing, so workers offer their newest again. |

The program's thread neither hashes nor copies, except for the one copy that C, Fortran and mutable Python buffers
already made. A worker has one offer outstanding, because each unread message to a paused agent would pin a checkpoint.

## Who knows the holders

Logging each copy would cost the control shard 3,200 commits a second. A hash of the process id needs no state, but
cannot avoid a full or silent holder. So agents report once a second, and the report includes the holders that they
were given: a new leader adopts them instead of moving every copy. A recovery asks the holders themselves, because a
report is up to a second old.

A wrong guess was that a lease (10 s) gives everyone time to find the new leader. The store has a router of its own, and
that took 4 s after a failover, which was the whole timeout of a search. On 15 machines with 100 MB, a run with that
defect restored checkpoints that were 67 to 80 s old and recovered in 47 s.

The copy is found before the fences are sent, not beside them. That delays the fence by the download, but the gather can
then skip minutes of untrimmed log, and the same code serves an open without a fence.

## R19 was too weak

The first rule accepted any intact copy that was not past the frontier. An audit probe restored the servers from a
backup while the agents kept running. The copy from the discarded history was skipped, but kept; once the new history had
passed its sequence number, it was restored and flushed. The call hash cannot see this, because the calls were the same
and only their results differed. Thinking it through showed a second case: a copy exactly at the frontier, whose last
call was blocked or half applied at the backup.

A random id for the history, renewed at each cold start, would rest on recognizing every restore. Instead a copy names
the open token of its incarnation, the control shard lists the last tokens with the frontier at which each was replaced,
and a copy at the frontier needs all the determinants and rows of its last call. The price: if an incarnation dies
before it has reported its frontier or published what it restored, the next one may use an older checkpoint.

The checker had assumed that a restored checkpoint is committed. 5 of 600 seeds showed that this no longer holds.

## The period

Jitter is right for flushes and wrong for pauses, which add up in a coupled job. A job-wide period would need
agreement; periods of 2 s times a power of two, on the wall clock, nest without any. Rounding to the nearest makes the
pause 0.7% to 1.4% of the time, until it exceeds about 0.2 s and the replay budget caps the period at 16 s.

## Transfers on a slow link

The first version sent at a fixed 600 MB/s with 2 MiB in flight for each of six transfers, on the guess that a bounded
window is enough to yield to calls. On machines with about 1 Gbit/s, a step of `bench ensemble` took 247 ms with 20 MB and
223 ms with 1 MB. The rate now follows the queueing delay in the kernel's round-trip time. The time to the holder's
acknowledgement was not used, because it also grows when the holder's cores are busy, as they always are.

24 processes in a network namespace whose loopback was limited to 3 Gbit/s, alternately, on a machine with a load
average above 200. The two builds also differed by unrelated commits.

| `ensemble --no-fault` | Step, ms | Median call, ms |
|---|---|---|
| no state | 220, 214, 216 | 15, 11, 8 |
| 20 MB, fixed rate | 257, 251, 237 | 36, 34, 29 |
| 20 MB, feedback | 227, 214, 216 | 17, 9, 11 |

Reading the 100 MB run on separate machines (steps of 483 ms) suggested three more faults, which were fixed together:

- A transfer that took over 10 s caused a flush over the same link. The timeout now grows with the checkpoint.
- Twice the transfer time was subtracted from the replay budget, so a slow link halved the period.
- A holder at its quota could not replace any copy, and a quarter of 8 GB was exactly what it held after the loss of a
  rack. It now drops the old copy first if it must, and the default is a third.

The runs below had 120 processes with 100 MB on 15 two-core machines, and 5 servers whose disks were capped at 60 MB/s.
One rack of five was lost, with the control leader. Each row is one run, and includes the changes above it.

| Build | Step, ms | Median call, ms | Oldest restored checkpoint | Recovery | Time lost |
|---|---|---|---|---|---|
| feedback, the three fixes and the faster router | 338 | 68 | 24.8 s | 27.8 s | 31.4 s |
| two transfers at a time, and overdue flushes stay paced | 295 | 20 | 33.7 s | 37.9 s | 42.6 s |
| a floor of one round of transfers in 4 s (chosen) | 266 | 27 | 17.8 s | 27.7 s | 38.8 s |

The feedback overshot. These machines show a queue at almost any rate, so transfers stayed near the floor of 60 MB/s,
and in the second run a round outlasted the period. Recovery matters more than the latency of calls, so the floor now
follows the bytes of the machine. The time lost exceeds the recovery because the cycles after it are slower: the
survivors' machines then run 10 processes each, and the restored checkpoints are sent and flushed.

## What it costs

| On the same machines, one run each | Result |
|---|---|
| 30 processes, one per core, no state and 100 MB | 221.7 and 225.1 ms per step: 1.6%, which is within the noise of the first. Cycles with a checkpoint took about 0.3 s longer. |
| 120 processes, four per core, 100 MB | a pause of 1 to 4 s in every 16 s |
| a storm of 64 x 100 MB beside 5,000 operations/s | all on holders after 11.7 s (13.9 s with the fixed floor, on 12 machines); the worst second kept 86%, and one before the storm 92% |

An agent used 20 s of processor time to send and receive about 3 GB each way, which the period does not count. Reusing
the memory of replaced copies would save allocating and freeing it, but sealed files cannot be reused; it was not tried.
