# What a saturated machine spends beside the calls

This continues [recovery-burst.md](recovery-burst.md), with its command: 6,400 workers, 800 agents and 20 servers on 32 cores, as root, at 95,000 calls/s. Release 0.1.0 has a p99 of 1.1 to 1.5 s there, and later releases
16 to 26 s.

## Where the time goes

`perf` sampled all cores at 99 Hz, in one run of each release build on a quiet host. Servers have 14 cores, and everything else shares 18. The figures are cores in the 15 s before the fault.

| | 0.1.0 | 0.11.0 |
|---|---|---|
| Workers | 16.6 | 15.2 |
| Agents: main thread; checkpoint store; sync; directory | 0.26; 0; 0; 0 | 1.21; 0.69; 0.20; 0.14 |
| Shims | 0 | 0.45 |
| Idle, of the 18 | 0.5 to 1.1 | 0 |
| Servers | 11.8 | 11.9 |
| Calls/s, thousands; processor time of one in its worker, µs | 95; 175 | 110; 135 |
| Share of the time for which a worker waits for a core, median | 4% | 53% |
| Latency: median; p99, s | 0.04; 1.2 | 1.0; 15.6 |
| Longest call of a survivor, s | 1.3, at the election | 4.3, and over 1.6 in every second |

The limit is the two wakeups of a paced call, about 90 µs with a UDP echo, or 8.6 cores. Of the 15.2 cores of the workers, the kernel has 6.1, the session 1.6, tokio 1.2, libc and the allocator 2.0, and no function more than 0.4.

**The offered rate is within 5% of what 0.1.0 carries, and supervision has since taken 13% of the cores.** The handshakes at the start leave each worker 5 to 10 s behind, in both releases. A worker that is behind skips its timer, and so
is cheaper. 0.1.0 has caught up before the warm-up ends. 0.11.0 never has, because its workers do not fit once they are paced. With 180 runnable workers on each core, one that runs for 10 ms then waits for 2 s.

## Which release

Each figure is one run with `--seconds 30` or 32, on several hosts.

| Release | p99, s | Longest call of a survivor, s | Cores of agents and shims |
|---|---|---|---|
| 0.1.0, twice | 1.2, 1.0 | 1.3, 1.1 | 0.3 |
| 0.2.0 | It could not start a thread during the start of the job. | | |
| 0.4.0 | 8.5 | 3.2 | 2.3 |
| 0.11.0 | 15.6 | 4.3 | 2.7 |

So it came with 0.2.0 to 0.4.0, and 0.3.0 was not run. Release 0.2.0 added shims and peer checkpoints, which a paced worker saves every 4 s; the checkpoints of 0.1.0 were up to 47 s old.

## Changes

**The target, a p99 and a longest call like those of 0.1.0, is missed.** Three alternated runs of release builds follow. In the first run, the host withheld 4% of the cores and the job took 35 s to start.

| | Before | After |
|---|---|---|
| p99, s | 26.6, 15.9, 17.1 | 10.8, 15.1, 6.9 |
| Median, s | 17.7, 1.7, 0.87 | 0.85, 0.30, 0.17 |
| Longest call of a survivor, s | 6.9, 3.1, 3.5 | 3.2, 2.7, 2.8 |
| Shims, µs for each call | 7.8, 3.6, 4.0 | 0.8, 1.1, 1.3 |
| Agents, µs for each call | 53, 22, 22 | 26, 30, 32 |
| Workers, µs for each call | 229, 136, 135 | 135, 146, 151 |

Workers and agents cost *more* for each call afterwards. A worker that has caught up waits for its timer again, and saves the checkpoints that it skipped while it mostly waited.

The changes were in one build, so each is judged by the thread that it affects.

| Change | Before | After |
|---|---|---|
| A flush without output starts no thread in the shim, where it started two. A worker with one stream keeps its connection for flushes. | the row of the shims above | |
| The main thread of an agent waits on a `timerfd`. Wakeups a second; ms a second | 27, 24, 20; 2.8, 2.1, 1.8 | 17, 15, 15; 1.8, 1.6, 1.5 |
| The store has a runtime without threads and a `timerfd`, and local sockets have no write interest. Wakeups a second of the store; of the sync thread, which rise with the checkpoints | 8.2, 8.1, 8.0; 2.4, 2.5, 2.6 | 7.3, 9.9, 12.6; 3.9, 5.7, 7.4 |
| The benchmark fills its histograms in batches. **This changes only the measurement.** Page faults of the median worker a second | 0.4, 3.2, 4.9 | 0, 0, 0 |
| The channel of the benchmark syncs no output at its `finish`, as in 0.1.0. **This changes only the measurement.** | not measured by itself | |

## What stands in the way

Each row is one run after those changes. The last two are from another host.

| Variant | Median, s | p99, s | Longest call, s | Worker; agent, µs for each call |
|---|---|---|---|---|
| A profile-guided build, as in [Performance](../docs/reference/performance.md#one-machine) | 0.07 | 2.7 | 2.8 | 147; 35 |
| A recovery target of 40 s, and one scan of signal handlers a second | 0.12 | 10.6 | 2.5 | 153; 22 |
| `--rate 80000` | 0.12 | 7.6 | 3.8 | 175; 41 |
| `--rate 70000` | 0.07 | 2.3 | 7.1 | 202; 46 |
| `--rate 60000` | 0.02 | 0.67 | 2.2 | 228; 55 |

- **The cores first have idle time at 60,000 calls/s.** The estimate that removing 2 cores of supervision would be enough was wrong, because every saving goes into timers and checkpoints. Agents then use 3.3 cores, and a call of a
  worker costs 228 µs with its share of the checkpoints, against 175 in 0.1.0.
- A checkpoint of 64 KiB costs the two agents about 1.2 ms, if each worker saves one in 4 s. Its cost in the worker was not isolated. Fewer checkpoints alone did not meet the target.
- Five heartbeats a second, their replies, the probe and the report cost an agent 1.5 ms a second, which is 1.2 cores for 800. A cold wakeup takes 100 µs, and each of them serves the detection of failures.
- The seven `sigaction` calls of a scan take 0.3 to 0.5 cores. They stay, because a rarer scan would find a handler later that bypasses the exports.
- Without autogroups, agents lose their priority and their shims take over: one run had a p99 of 30 s and calls of 10 s.
- Huge pages for the code were not tried. The executable of the benchmark's workers would gain, and no program of a user.

On a machine with a core for each worker, an agent with 8 workers uses 0.4% of one core.

## Standbys

[Performance](../docs/reference/performance.md#recovery-on-one-machine) had a recovery with `--standby` that was 0.2 to 1.5 s slower than in 0.8.0. **That did not repeat,** so there was nothing to bisect. These are the
seconds until the last worker had caught up, with release builds and `--seconds 22` or 24. Each row is one host. The figures of 0.8.0 include 0.3 to 0.7 s for a second open.

| 0.8.0 | 0.9.0 | 0.11.0 | With these changes and those to recovery |
|---|---|---|---|
| 6.2 | | 4.0 | |
| 6.5 | 4.0 | | |
| | | 5.7 (first), 3.6 | 3.6, 3.4 |
| | | | 6.8 (first) |

In the first run on a fresh machine, the job took 35 to 47 s to start instead of 12, in four of four such runs after 0.1.0, and its recovery with standbys was 2 to 3 s slower. The likely cause is that the host provides memory at its
first use. Discard that run.
