# The burst of a rack's recovery

This continues [saturated-recovery.md](saturated-recovery.md), with its command: 6,400 workers and 20 servers on 32 cores, as root. [Performance](../docs/reference/performance.md#recovery-on-one-machine) has the results.
**The targets of 12 s, of 3 s with standbys, and of 200 µs for a call are still missed.** Each figure here is one run unless it lists several, and the speed of the host varied by 20% between runs.

## Method

A script read `schedstat` of every server thread twice a second, and summed it over the 1.5 s after the first replacements had started. Profiles are from 1,600 workers on 8 cores.

| Cores, of the 14 of the servers | Before the fault | In the burst |
|---|---|---|
| Tuple engines and their writers | 7.4 | 4.6 |
| Connections | 2.6 | 2.1 |
| Chunk and checkpoint engines and their writers | 0.9 | 3.6 |
| Handshakes and forwarding | 0.2 | 1.3 |
| Coordinators | 0.5 | 0.6 |
| Control engines | 0.25 | 0.4 |

The thread of the control leader ran for 0.32 s of each second and waited for a core for 0.5 s. So it was nearly always runnable, and its queue was the 0.2 to 0.3 s of each commit.

## The stalls of survivors

They had been attributed to the output sync, from one run each. That was wrong. With `TUPLELOG_SYNC_OUTPUT=false` the longest call took 5.0 and 4.4 s, against 7.6 and 5.2 s in the alternate runs, of which the first had the most contended host.
In both variants nearly *every second* has a call of 2 to 4 s, also before the fault. The cores of the workers are never idle, and each has up to 350 of them. A worker that has run for 3 ms, as for a handshake, then waits for a second. Only a cheaper call would end that.

## Changes

| Change | Effect | Kept |
|---|---|---|
| The benchmark opens its channel 1 s after the first new call, and the recovery ends by the worker's clock. | It removes 0.3 to 0.5 s that no real program has. **This changes the measurement and not the product.** | yes |
| A generator with one worker runs it without a task. | Those functions were about 8% of a worker's samples. The gain is below the noise. | yes |
| The agent repeats the search for the checkpoint at the activation, and the worker takes the result. | From the commit of the open to the checkpoint: 0.12 to 0.23 s before, 0.01 s after. | yes |
| The leader gets 250 reports of checkpoint stores a second instead of 800. | Its thread idles at 0.13 cores instead of 0.22. The copy of a silent machine is forwarded up to 2 s later. | yes |
| Nice -10 for the control engine and its writer. | From `main` to the first new call: 1.5 s without it, and 0.8 to 1.1 s in the seven later runs with it. | yes |
| A higher weight for the whole server that leads. | 0.6 s in one run on a faster host. It needs root, and helps only where servers share cores. | no |
| A real-time policy for those threads. | Not tried: a spin on a lock of another thread could stop a small machine. | no |
| A chunk shard proposes fences only when its last one has committed. | The engines used 3.0 to 3.5 cores with it, and 2.9 to 4.0 without. Their cost is for each pass and message. A first version with a timer stalled the scenarios, whose clock stands still. | for now: its removal changes the schedule of seed 7, which then blocks on [a shard without a proof](exclusions.md#what-still-blocks) |
| An agent that has lost its homes wakes one shim instead of all. | With hot standbys and 1,600 workers, shims took up to 1.3 of the 5 cores for 14 s after the fault, and now none. At the full size the rate of the survivors did not improve. | yes |

A restored copy can now be as old as the search that began up to 4 s earlier. Only an original that still saves checkpoints after its lease, or beside a hot standby, can have a newer one.

## The alternated runs

From the end of the median lease to the last recovery took 1.3, 1.7 and 1.7 s, against 3.6, 3.8 and 2.2 s with 0.8.0. But the leases of 0.8.0 ended 0.7 s earlier in all three. The likely cause is that its starved control leader had
lost its leadership during the start of the job, and so was no longer in the rack that failed; that was not checked.

**With standbys the recovery did not improve, and was 0.2 to 1.5 s slower in each pair**, although the job carried more calls. From the checkpoint to the end of the first gather took 0.6 to 1.3 s at the median, against 0.2 to 0.4 s. That gather
makes a handshake with every server, and all standbys now reach it together. The cause of the difference was not established.

## What was not done

| Idea | Why not |
|---|---|
| Count the silence from before the election, 0.8 s | It fences a rack that is cut off for 10.3 s, which survives today. |
| Start the program after 10 s of silence, and fence 0.8 s later | An original that returns in between would continue with files that the code before `open` has truncated. |
| Connect during the lease | A cold standby may run no code of the program, and its shim cannot pass TLS sessions through a launcher. Its slot, its shim and its checkpoint are ready by then. |
| Fence the checkpoint shards, and flush, a few seconds after the recovery | It would take about a fifth off the burst. But the fence frees a crashed upload, whose capacity the next one may need. This is the next thing to try. |
| A longer period with hot standbys | The period of 1 s raises the agents from 3 to 4.5 of the 18 cores, which is most of the lower rate. On a real machine that is 0.1% of a core for each worker, for 2.5 s less replay. |
| Huge pages for the code and the heap of the benchmark's workers | No worker of a user would gain. Not measured. |

## The cost of a call

In µs, in a run of 312: worker 155, agent 31, tuple engines 65, their writers 12, connections 27, idle chunk and checkpoint shards 9, coordinators 5, control 3. No function of a worker exceeds 3%, as in [cold-calls.md](cold-calls.md).
An agent wakes 41 times a second, for 50 to 90 µs each. A replacement needs 14 ms on an idle machine, of which 4 are page faults, so 320 of them occupy the cores of the workers for a quarter of a second.
