# The ensemble benchmark on separate machines

## Why a new benchmark

`rack-failure` has independent workers, so a slow recovery costs only the lost ones. An ocean model is coupled: one lost process stops
all of them within a few steps. `bench ensemble` has computation and a halo exchange in every step and a global sum in every tenth, and
reports how much later the last sum ended than it would have without the fault. That figure includes slower steps after the recovery, on
purpose. The state is incompressible and changes entirely before each checkpoint, so neither compression nor deltas can flatter it.

The first version saved a checkpoint at the start. A real model does not, and it hid the first interval, so it was removed.

## Set-up

5 racks, each with a 4-core server. Worker machines have 2 cores, 8 GB, 8 slots and 2 spare ones, and a tunnel of about 1 Gbit/s that
uses one of the cores. The rack stops sending packets before it is killed, so no connection is closed. With 100 MB, each server's disk
is capped at 60 MB/s.

## Results

| Work | Runs | Target | |
|---|---|---|---|
| 160 × 1 MB: time lost, s | 13.0, 12.8, 12.6 | 14 | met |
| the same with standbys | 3.2, 2.8, 2.7 | 4 | met |
| 120 × 100 MB: recovery, s | 30.1, 34.7, 26.9, 27.0, 29.8 | 60 required; 30 | 60 met; 30 missed |
| time lost, s | 44.8, 42.0, 42.9, 41.5, 41.4 | | |
| the same with standbys: recovery, s | 15.7, 19.4, 22.4 | 60 required; 20 | 60 met; 20 missed |
| time lost, s | 31.0, 31.7, 33.6 | | |
| outages of 0.5, 5, 8 and 8 s: time lost, s | 1.4, 7.2, 8.3, 10.3 | no restart | met |
| with standbys, of 0.5, 1.5, 3, 12 and 30 s | 0.8, 2.2, 2.6, 3.4, 3.5 | min(outage, recovery) + 1 | met |

The first runs with 100 MB recovered in 47 s, from checkpoints that were 67 to 80 s old, and a step took 483 ms: transfers and calls
competed for the tunnel. [Peer checkpoints](peer-checkpoints.md) describes the pacing that followed. What remains is the age of the
checkpoint, 12 to 30 s: a period of 16 s, which keeps the pauses near 1%, plus the time to send 800 MB per machine. A shorter period
would saturate these links. A step takes 258 to 291 ms with 100 MB, against 223 to 231 ms with 1 MB, so the target of 2% for the
fault-free cost is far from met on these machines. With a core per process it was 1.6%.

## Memory was underestimated

In one run with 100 MB, a machine outside the failed rack disappeared 50 s after the fault. The remaining 110 slots could not hold 120
processes, so the run has no result. The host reported only that the machine was either reclaimed or out of memory.

The later runs sampled `/proc/meminfo` twice a second. Nothing leaks: between checkpoints a machine with 8 processes has 0.9 GB of
anonymous memory and 2.3 GB of `memfd`, which is what the sizing page said. But the peak is 5.1 GB, and 6.6 GB of the available 7.7
with 10 processes. Periods are aligned, so every worker has its state, the serialized bytes, the new `memfd` and the old one at the same
moment, and a flush to a slow disk pins a fifth copy. Lack of memory is therefore plausible, though it did not happen again.

One more run has no result because the timeout of the driving script was shorter than the run.

The sizing page now gives the peak. Two changes would lower it: a call that lets the program serialize straight into the `memfd`, and
an agent that refuses copies when the available memory is low, instead of relying on a fixed third.

## The storm on agents

6,400 × 1 MiB on 80 two-core machines and 20 servers, at 120,000 operations/s: the worst second kept 96%, 95% and 99% (target 90%, met),
and all checkpoints were on a holder after 11.0, 10.0 and 11.1 s (target 5 s, missed).

The first two runs failed their ledger check, and the servers logged restarts of the workers that read back their checkpoints. Those
exited without `finish`, which now counts as a failure, and a restarted worker makes a step that no summary includes. The third run had
no read-back, and was verified. The read-back is now a read-only open before `finish`; that was run only with 24 processes.
