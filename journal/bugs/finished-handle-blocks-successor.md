# A successor could not open a further handle that its predecessor had finished

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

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

**Bugs of the first version**, found by a model that tested it and did not write it:

| Bug | Fix |
|---|---|
| During a replay, any opener could take the handle over, and got its tuples a second time. | A process that has ever finished is open only to workers of its owner. |
| A program opened the name again after a checkpoint, and handled the refusal. Its successor was not refused, and diverged. | Once that refusal has happened, the name is open only to a successor whose checkpoint is known to precede the `finish`. Refusing every successor with a later checkpoint would break threads that open their handle at each start. |
| A changed program opened the handle and diverged, which left it unfinished for the old program. | A resume makes such handles finished again. |
| `job branch` compared the `finish` with the commit of a checkpoint, not with its saving. | It needs a `suspend` or three commits after the `finish`. |
| A worker with a handle for each task filled its quota without any fault: its own log was small, so it flushed too late. | The bytes of finished handles make checkpoints of the own process due, and flush them. |
| The hold after a resume ended before a changed program diverged on a finished handle. | It awaits the handles that have finished since the last commit of their worker. |
| The `finish` dropped the peer checkpoints, so a successor replayed a handle for 90 s. | The `finish` flushes the last checkpoint first, unless that saves under 20 s or the pressure is above normal. |
| With a threshold of 5 s, those flushes filled a quota of 256 MiB for good: 4 workers, tasks of 7 s, 15 MB each. | The 20 s above. The condition on the pressure alone still hung in 1 of 2 runs. Longer tasks can still fill disks that do not hold five checkpoints for each worker; that is open. |

**Tests.** `successor_replays_a_finished_further_handle` and `replay_of_a_worker_continues_after_a_finished_further_handle` on real
processes, and `control/tests/retained_handles.rs`.

**Cost.** Format 5 and wire 6 grow. The tuples that a handle took stay on disk for three more flushes, or until the owner finishes: always
so if the worker saves no checkpoints, and for the first and last handles of each worker. `status` does not name these logs. A program that skipped a set-up on
`AlreadyFinished` now replays it.

**Limits.** A program that opens a name again after finishing it keeps the old bug, if its successor restores a checkpoint that was saved
before the `finish` but was not yet durable then (`successor_opens_a_refused_name_from_a_checkpoint_that_was_saved_before_the_finish`, expected to fail).
A process that agents start is [freed at once](spawning-handle-blocks-successor.md), even if a worker has opened it as a further handle. A hold awaits a handle that finished before the last commit only once it is open again, so a changed
program that [opens it late](late-handle-mixes-programs.md) can diverge after other processes have continued.

**A cost that a model found later.** The hold after a resume awaits a handle that finished after the last checkpoint. If its name contains the incarnation or
a random number, no worker opens it again, and a new command fails after 30 s, before any new call. 0.3.0 resumed that job. It stays so: the cluster cannot tell
such a name from a changed program that omits the handle, and the manual allows `incarnation` only in messages. The changelog has the upgrade step.
