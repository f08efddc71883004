# A diverged replay changes the space through a new handle name

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Open.** Found by a model that followed up a lead, and reproduced it on a local cluster.

**How it shows.** A worker takes each task through a further handle with a random name, and is killed once. Each successor opens a new name, takes another task, and only then
diverges on its own process. The job fails, and 2 of 5 tasks have no result. They stay in the logs of handles that no worker opens again.

**Cause.** An open is in no log. A new name has nothing to replay, so its calls are live while the other handles of the worker still replay.

**No rule is right for both of these programs.** Each opens a random name between two logged calls of its own process, in one thread, and makes a call with it.

| Program | Its next logged call | Right outcome |
|---|---|---|
| The script | depends on that call, and diverges | refuse the call |
| A worker that reports progress or asks a service, such as a script with `tuplelog tuple put` | does not | allow it, or the job fails after any crash |

They send the same requests until that call has returned.

| Considered, and not built | Why it fails |
|---|---|
| Delay the call until the other handles have replayed | Their thread waits in that call. [The hold after a resume](new-handle-escapes-hold.md) does this, and can only fail the job after a timeout. |
| Fail after such a timeout | It also fails a deterministic program, whose second thread gets further than its original while the first computes within its replay. |
| Refuse only after the thread has replayed a call | It misses the first task after each checkpoint, and still refuses the second program. |

**Four rules were built in the client, and none was kept.** The prototype knew which thread had last used the own handle, and whether that still replayed. Each rule applied to a handle in its
first incarnation. The two refusals applied only in that thread, and only if it had opened no old name, so a deterministic program would lose at most one restart. Each program ran once on a
local cluster, with 5 tasks, one SIGKILL and `--max-failures 2`. A hang is a job that still ran after 60 s.

| Program | No rule | Delay until the replay ends | Delay only in another thread | Refuse each call | Refuse a take that follows no put |
|---|---|---|---|---|---|
| The script | 2 lost | hangs | 2 lost | fails, none lost | fails, none lost |
| It takes in a thread that it joins | 2 lost | hangs | hangs | 2 lost | 2 lost |
| It drains the queue, and is killed between its first take and the put of that result | 1 lost | 1 lost | 1 lost | 1 lost | 1 lost |
| It only puts its progress under random names | finishes | hangs | finishes | fails | finishes |
| It replaces the tuple of its address at each start, under a name with its incarnation | finishes | hangs | finishes | fails | fails |

Each rule that protects the script breaks the last program, which works today, after every crash. And none reaches the third program: its own log is fully replayed when it opens the new name,
so nothing diverges, and the job even finishes.

**Checking the order of opens** was not built. It could prove that a name differs from that of the original, but that is true of the last two programs too. Replaying the old handle in place of the
new name would give the last program the calls of its predecessor.

**Workaround.** Derive the name from the state of the program, or pass it through `record`.

**Test.** `tools/known_issues/diverged_replay_opens_new_handle.py`, which is expected to fail.
