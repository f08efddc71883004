# A further handle did not belong to its worker

**Found by** three models that tested recovery, survivors and the commands of an operator, and did not write them.

**How it showed.** The manual recommends one process for each thread, each with its own name. A worker that did so:

| Trigger | Result |
|---|---|
| It was killed within a pipeline, which exits with 0 | The job finished with 5 of 20 results. |
| It called `spawn` through such a handle | The child went to a job of its own, and `run` exited with 0 without it. |
| Its agent died, and then the job was cancelled or suspended | It went on taking tuples, which were lost. |
| Only its agent died, or the job had a progress timeout | The healthy worker was restarted. |
| It crashed now and then, after progress | The job failed "without progress". |
| The job was suspended | No checkpoint of the handle was flushed, and it resumed at step 0. |
| It was replaced while an `open` was cut off | That open later fenced its successor. |
| An operator ran `process finish` on the handle | The job could never be resumed. |

**Cause.** Supervision knew only the process that a worker was assigned. A further handle stored the job of its worker, and only the hold
after a resume read that.

**Fix.** `Open` carries the whole assignment of the worker, and the row of the handle stores it (`control/handles.rs`). Everything else
follows from one question, whether that assignment is still current:

- If not, `open`, `spawn` and `finish` are refused, and the commands that stop or restart a worker revoke the handle on the tuple shards.
- If so, its renewals, calls and new checkpoints count for the worker, a suspension awaits it, and it spawns into the job.
- Exit code 0 finishes an unopened process only if no worker of it has left an unfinished handle.

**Decisions.**

- Each handle renews under its own id, and the leader credits the owner. Under the id of the owner, the renewals of two threads would
  overwrite each other in the server that relays them.
- The newest call of the handles is kept for the worker, and not for each handle. Otherwise a worker would be killed as hung at the moment
  when its busy handle finishes.
- The first incarnation of a handle does not reset the failures of its worker. A program that opens a new name at each start would
  otherwise crash for ever.
- Handles of any earlier worker count against exit code 0, and not only those of the current one: a thread may fail before its `open`.
- A program may drop a handle. A suspension stops waiting for one that has been silent for a lease.
- An owner is retired if its lease expires after its `finish`, while its worker may still run. Its handles stay valid then, unless the job
  is cancelled.
- A worker script may set `TUPLELOG_CLUSTER` to a second cluster, where its assignment means nothing and would now be refused. So the agent
  also passes the id of its cluster.

**A wrong step.** A promotion first made the standby the owner of any handle that it took over. That put a process which had been opened
by hand under the hold of the job, and an existing scenario blocked.

**Regressions of the first version.** A model that tested this fix, and did not write it, found these within 20 minutes:

| Trigger | Result | Correction |
|---|---|---|
| Threads that each use the cooperative stop | `is_suspend_requested` had become true for them. Each `suspend` ended only its thread, the main thread finished, and the job succeeded with 9 of 200 steps. | It is false for a further handle, as before. An owner cannot finish beside a suspended handle. |
| A container with the cluster directory at another path | The agent had passed the path of its cluster file, which the worker could not read, so it opened without its assignment. | The agent passes the id. |
| A new name at each start, and one kill | The handle of the killed worker kept every later one from finishing. | Earlier handles do not count for a worker that has created a name. |
| A handle called `shell-0` | It was taken for a shell command. | Only the exact form of those names is. |

**Cost.** Each further handle sends a renewal every 2 s. A worker that never opens its own process must now finish its handles. Three
costs are open, because nothing tells the main handle of a worker from an auxiliary one: a handle that waits in a take keeps the progress
timeout from replacing a hung worker, one that polls resets the failures of a worker that always crashes, and a busy one that never
checkpoints makes a suspension last its timeout. The opposite choices restarted healthy workers, failed jobs and lost checkpoints.

**Tests.** The modules `handles` in the tests of `tuplelog-state`, of the control service and of the command.
