# One sync for a machine

This changes who runs the sync of [durable-output.md](durable-output.md), and not what it guarantees.

## The problem

Each checkpoint of each worker started a thread that called `sync`. The benchmarks turned that off, which hid its cost. And the checkpoint left the process only after the sync, so an asynchronous program that blocked its
runtime kept it from the agent.

## The agent syncs

A worker now hands its checkpoint over at once, marked as unsynced. The agent hides it from searches, holders and reports until a sync that began later has ended. The worker does nothing more for it, so a blocked runtime does not matter.
A successor's search waits for that sync, for at most 15 s.

| Alternative | Why not |
|---|---|
| A separate request to the agent for a sync | The checkpoint would still wait for the worker's runtime. |
| Upload at once, and sync only before the commit | It is less code, but a hung file system would keep the admission of a flush forever, and block those of other machines. |
| Only the agent syncs | A hung agent would stop all flushes. So the process syncs by itself if the agent is busy, fails or takes 10 s, or if something waits for a flush. |

The first version kept the previous checkpoint until the sync had ended, so a program that passes its own memory needed a second buffer. A test of the buffers found that.

## All processes share a sync

We expected one sync for each agent to be enough. But a `finish` and the exit of a worker sync too, and the kernel runs the calls one after the other. When 6,000 processes ended on one saturated machine, the syncs of an unrelated
cluster there waited for 157 s, without a warning.

Now all processes of a user share two counters in a System V segment: the last sync that has started, and the highest that has ended. A caller waits until a higher number than the one that it found has ended, and starts that sync if none runs.

| Alternative | Why not |
|---|---|
| `flock` on a file with the time of the last sync | A paused process would block all others. With the counters, a waiter starts another sync after 2 s. |
| A file in `/dev/shm` | It can raise SIGBUS or SIGXFSZ in the program. |
| Every sync through the agent | External processes have none, and a shim outlives its agent. |

If another user has taken the key, each process syncs alone. The wait for a sync now prints the usual warning after 5 s.

With one sync for each agent, 1,600 paced workers spent 0.10 cores on them, or 4 µs for each call. The shared sync was not timed by itself. A sync still waits for the dirty data of every other program on the machine, and a checkpoint ages meanwhile.

## Declared file systems

A machine with a server, or with a hung mount that the job does not use, still delayed every checkpoint. No default can be narrower and safe: [durable-output.md](durable-output.md#which-file-systems-to-sync) has the attempts, and a
seccomp filter that reports the first write would forbid setuid programs below the worker. So `TUPLELOG_SYNC_OUTPUT` now also takes directories. The worker calls `syncfs` on each by itself, which needs no new message to the agent, and also
reports write errors. Those calls are not shared, since a machine has about one worker for each core. A missing directory is an error and not replaced by its parent, because a misspelled one would leave the output unsynced. The shim and the launch server of a gang first used the list too. A review found that they may be in another mount namespace than the program, where the same path is missing or on another file system, so they still sync all.
