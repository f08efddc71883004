# On one saturated machine, a rack recovered in over 60 s

**Found by** a model that ran the benchmarks for longer than the manual does, and did not write them.

**How it showed.** `tuplelog bench rack-failure --processes 6400 --servers 20 --rate 95000 --warmup-seconds 24 --seconds 110
--fault-second 15` recovered in 49, 68 and 104 s with 0.2.0, and in 16 s with 0.1.0. Nearly all of it passed before the replay.

**Cause.** Two things, from `/proc/PID/task/*/schedstat` and the kernel stacks of new processes, on 32 cores:

| On the 18 cores of workers and agents | 0.1.0 | 0.3.0 |
|---|---|---|
| Cores of the workers | 17.0 | 15.8, and they want more |
| Cores of the 800 agents | 0.35 | 1.8; 5.2 in a second run, during the warm-up |
| Cores of the 6,400 shims | none | 0.23 |
| Runnable threads on the machine | 240 to 1,300 | 5,800 to 9,800 |
| Wait of an agent for a core, at each wakeup | 4 ms | 250 to 400 ms |

- 0.1.0 used 96% of those cores. Heartbeats, probes and peer checkpoints have since raised an agent from 6 wakeups a second to 100,
  and to 1% of a core. That is nothing on its own machine, but 800 of them saturate this one.
- Linux then gives each session an equal share, 2.5 ms a second. A worker has its own session, but a shim was in that of its agent,
  whose threads alone want 10 ms a second. So a shim took over 10 s to reach `main`. Shims also queued in `mmap_region`, probably for
  the lock of the executable's mappings, and each had to be scheduled before the next: 38 were still there after 35 s.

**Fix.** A shim starts in its own session, by `posix_spawn`. It also no longer wakes each second to see whether its agent is alive,
but has a parent death signal.

| Alternating runs on an idle machine | Last process starts, s | Recovery, s |
|---|---|---|
| 0.3.0 | 47.8, 31.8, 33.1 | 70.5, 52.0, 54.3 |
| With both changes | 22.6, 23.6, 18.7 | 47.4, 43.8, 40.8 |

All recovered under load, and no survivor restarted. The session alone moved the last start from 36.1 to 21.7 s, in one run each of
720 workers on 2 cores.

**Wrong guesses.** That the leases expired late: they did so 10 to 13 s after the fault, whose time I had misjudged. That the
parser of the command line is much of a shim's start: all code of the executable is 13% of it.

**Rejected.** Fewer heartbeats and checkpoints would change the detection of faults on real clusters, for the sake of one test machine.
A higher priority for restarted workers needs root, as [the first analysis](../rack-recovery.md) says.

**What remains.** The other 20 s are the worker's own start, about 50 ms of a core at that share. So a machine that is oversubscribed
much further still misses the 60 s.

**Test.** `shim_leads_a_session_of_its_own_and_is_reaped`, and the command above.
