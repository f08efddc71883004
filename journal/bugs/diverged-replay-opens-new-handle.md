# A diverged replay changes the space through a new handle name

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

**Workaround.** Derive the name from the state of the program, or pass it through `record`.

**Test.** `tools/known_issues/diverged_replay_opens_new_handle.py`, which is expected to fail.
