# A changed program took tuples with a new handle before it diverged

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** The changed program opened `prefetch`, took 4 of 10 tasks, and then diverged. The old program finished the job without them.

**Cause.** A handle that was first opened before its worker had replayed counted as one with a name that differs in each execution, and was
not held. An old handle that blocked its worker was released after 30 s.

**Fix.** Holding such a call blocks the replay that would verify it, so it can only be allowed or refused. It is allowed if nothing indicates
another program: the command is the one that wrote the logs, and that worker has used further handles before. It is also allowed in the
recovery from a crash, and with `--accept-divergence`. Otherwise it is held, and the job fails after 30 s without a replayed call.

| Rejected | Why |
|---|---|
| Always refuse | An unchanged script that runs `tuple put` before its model could never be resumed. |
| Refuse only after `job update` | It misses an edited file, and the update back to the old program would be refused too. |
| Compare the environment as well | `run --resume` updates the search paths of an unchanged program. |

**A regression of the first version.** A model that tested this fix resumed a worker whose main thread replayed for more than 30 s, while a
further handle waited in another thread. The job failed with a false `Divergence`, because a member counted as stalled as soon as one of its
handles waited. The 30 s now count from the last replayed call that the member reports
(`r26_child_handle_stays_held_while_the_replay_of_its_worker_advances`).

**What remains.** A file that is edited in place, of a worker that already used further handles, can still make such a call. So can a worker
that opens an old handle more than 30 s late, or fails that late on a checkpoint with an empty log. Only the program knows what it does next.

**Cost.** A new command with such a call needs `--accept-divergence`. Two fields in control format 4.

**Tests.** `r26_new_handle_of_a_changed_program_fails_the_job_and_changes_nothing`,
`r26_operator_may_accept_a_new_handle_that_precedes_the_replay`.
