# A recovery on a saturated machine

This continues [recovery-priority.md](recovery-priority.md) and [shared-sync.md](shared-sync.md). The command is `rack-failure --processes 6400 --servers 20 --rate 95000 --warmup-seconds 24
--fault-second 15 --seconds 45`, on 32 cores as root. **The target of 12 s is still missed.** The host withheld between 0 and 19% of the cores, which changes the results more than any change here.

## Each suspect by itself

One run each, one after the other, all with [relayed fences](relayed-fences.md).

| Variant | Withheld | Longest call of a survivor, s | p99, s | From the last end of a lease to the last recovery, s |
|---|---|---|---|---|
| Syncs back to back; weight of 28 sessions | 2% | 12.7 | 33 | 3.2 |
| No sync | under 1% | 4.1 | 20 | 2.2 |
| No sync; weight of 87 | under 1% | 6.2 | 19 | 1.8 |

So the syncs are the likelier cause of the stalls, and the priority is not. ([Later runs](recovery-burst.md#the-stalls-of-survivors) did not confirm that.) The p99 is no stall: it is the backlog that a worker keeps from the start of the load, because the cores of the workers never have idle time.

## Syncs

| Option | Judgement |
|---|---|
| Skip the sync if `/proc/PID/io` shows no write | Wrong: it counts no rename, and no write to a page that is already dirty. |
| Space all syncs | A program that opens and finishes processes in turn would make five a second. |
| Space those of agents by 200 ms, after a burst of four (chosen) | A checkpoint ages by at most that. The burst lets the workers of a coupled job, which save together, start at once. |

## The gap in the priority

With the higher weight, the last replacement reached its `main` 4 s after its lease had ended, and the starts spent 84% of their time in the run queue. A new session has the normal weight. The agent raised a shim only after
`posix_spawn` had returned, and a worker raised itself after `setsid`, so both waited behind the sessions that were already raised. Now another thread of the parent raises the child during the spawn.
The last start then followed the last end of a lease by 0.3 to 0.5 s, in three runs.

## The collapse

It also happened as root: in two of three runs on a contended host, and in one on 16 cores. Every shim of a late agent started a thread, read the cluster file, and made two handshakes.

| Option | Judgement |
|---|---|
| Leave a runnable agent alone | A starved machine would get hot standbys. |
| The first shim restarts the watchdog in each tick | It is starved too, so the others would follow one by one. |
| One shim, elected by binding an abstract socket name, and all after a quarter of the lease (chosen) | The machine is heard as early as before, and no lease depends on the election. |

The others look at the timer every 200 ms meanwhile. None of the later runs as root collapsed, although the host withheld up to 19%. One run without `CAP_SYS_NICE`, on a quiet host, now completed too: its shims
used 1.7 cores, and its last recovery took 35 s, after the end of the load. The simulator still lets every shim send at once.

## Results

Alternated with the build before all these changes, relayed fences included. The host withheld up to 19% in the first new run, and up to 11% in the others. No survivor was restarted.

| | Before | After |
|---|---|---|
| The last worker has caught up, s | 14.6, 14.2, 14.0 | 14.4, 13.2, 13.5 |
| Longest call of a survivor, s | 10.3, 7.8, 9.8 | 11.5, 5.0, 4.8 |
| p99, s | 31, 24, 30 | 25, 19, 22 |
| Carried, thousand operations/s | 91, 96, 95 | 83, 93, 95 |
| Run-queue delay of a replacement: median; maximum, s | 0.8 to 1.2; 2.0 to 3.7 | 0.3 to 0.4; 0.7 |
| Processor time of a replacement, ms | 50, 33, 33 | 28, 22, 22 |
| Processor time of a call, µs | 290, 291, 302 | 344, 291, 283 |

## What stands in the way

Median seconds after the fault, in the last run:

| Lease ends | `main` | Open committed | Checkpoint restored | Fences | Frontier committed | The benchmark's own second open | First new call |
|---|---|---|---|---|---|---|---|
| 10.76 | 11.20 | 11.68 | 12.01 | 12.23 | 12.51 | 12.78 | 12.83 |

- The lease starts at the election of the new control leader, which leaves 1.0 to 1.2 s.
- After `main`, a replacement runs for 22 ms, and waits for a core in about a tenth of its open. The fences take 0.2 s. The four phases that need the control leader take 1.4 s, and in `ensemble`, on idle servers, 0.3 s with a
  checkpoint of 100 MB. That leader's server probably lacks processors, since all servers share 14 cores equally; this was not profiled at the full size.
- The commit of the frontier could overlap the replay. It was left alone, because the count of failures needs it before the program can crash.
- With `--standby`, one run on a quiet host took 5.8 s, with the survivors at 0.69 of their rate for 10 s and a longest call of 4.7 s. The medians were 2.3 s for `main`, 3.1 s for the replay, 3.3 s for the promotion
  and 5.0 s for the first new call. Even on idle servers, a promotion waits for the election and then 1.5 s, or 1.8 s after a renewal that reaches the new leader. That leaves at most 0.7 s of the target of 3 s for two commits, the fences and a call.
- The cost of a call is unchanged. Its profile is as flat as in [cold-calls.md](cold-calls.md).
- `ensemble --checkpoint-bytes 100MB` lost 13.7 s with steps of 211 ms, and 3.0 s with steps of 208 ms with `--processes 24 --standby`, in one run each. Their checkpoints were only 2.1 and 1.6 s old, so these are not worst
  cases. The open now takes 0.3 s. The rest is the age of the checkpoint, and a shorter period would lengthen steps that already miss their target.
