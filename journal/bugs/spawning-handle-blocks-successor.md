# A successor could not open a finished handle that had spawned in another space

**Found** as a limit of [the fix for finished handles](finished-handle-blocks-successor.md). A model reproduced it later on a local cluster.

**How it showed.** A worker spawned a child through a further handle in another space, finished that handle and was killed. Every successor got `AlreadyFinished`, and the job failed.

**Cause.** Such a `spawn` makes the handle a member of the child's implicit job. No member was retained, because its job counts each `finish` once, and may have ended before the replay.

**Fix.** A member without a launch is retained too, and its job counts the `finish`. If a successor opens it again, it leaves that job and is an ordinary further handle. It needs
no job, since it can make no new call.

**Rejected, by reasoning.** Counting the `finish` only when the log is freed would keep the child's job running as long as the parent, which may wait for that job.

**Cost.** The log of such a handle stays as long as that of any other. After a replay, the child's job lists one process less. Logs of formats before 6 apply as they did.

**Limit.** A process that agents start, and that another worker has opened as a further handle, is still freed by its `finish`.

**Test.** `successor_opens_a_finished_handle_that_has_spawned_in_another_space`.
