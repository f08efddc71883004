# A successor could not open a further handle that its predecessor had finished

**Found by** two models, independently, that tested plain use and did not write the code.

**How it showed.** A worker opened a second process, took a tuple with it, finished it, and crashed or was suspended. Each
successor got `AlreadyFinished` from that open. The job failed for good, and the tuple was lost. The simulator and the fault
harness had hidden it: their workers treated that error as the end of the thread.

**Cause.** `finish` freed the log and closed the name at once, although the worker could still restart from before it.

**Fix (R31).** The control shard lists the handle as finished, but keeps its row and does not publish the finish, so the shards
keep the log. The open or the promotion of a later worker of the same owner makes it unfinished again, and the usual recovery
follows. The repeated `finish` does not wait for the hold after a resume, which would block the rest of the worker's replay.
`process replay` continues past it. `job branch` refuses a handle that has finished since the last checkpoint.

| When to free the log | Verdict |
|---|---|
| When the owner finishes | Always safe, but a handle for each task leaks every taken tuple. Kept for handles from the start of a worker. |
| At the owner's next commit | Wrong: that checkpoint may have been saved minutes before the `finish`. |
| At the third commit | Flushes are serial and take the newest checkpoint, so the third was saved after the first had committed. Needs nothing from the client, and covers handles of child processes. Still wrong for a thread that opens its handle at every start, and for a handle that another one encloses. |
| That, only for handles created after the worker has saved a checkpoint, and once the older handles have three commits too | Chosen. |

A read-only replay without a new incarnation was considered. It would have needed a third mode in the session, with no lease renewals.

**Tests.** `successor_replays_a_finished_further_handle` and `replay_of_a_worker_continues_after_a_finished_further_handle` on real
processes, and `control/tests/retained_handles.rs`.

**Cost.** Format 5 and wire 6 grow. The tuples that a handle took stay on disk for three more flushes, or until the owner finishes: always
so if the worker saves no checkpoints, and for the last handles of each replaced worker. A program that skipped a set-up on
`AlreadyFinished` now replays it.

**Limits.** A handle that is a member of a job is freed at once. A hold awaits a finished handle only once it is open again, so a changed
program that [opens it late](late-handle-mixes-programs.md) can diverge after other processes have continued.
