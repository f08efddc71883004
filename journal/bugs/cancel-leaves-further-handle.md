# The next job replayed a further handle of a cancelled one

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** Two jobs in sequence took tasks from a shared space through the handle `consumer`. The first was cancelled. The second replayed its log, so both had a result for one task.

**Cause.** `job cancel` finished only the members of the job, because another job may need the log of a further handle.

**Fix.** The row of a process records whether the workers of one owner have opened all its incarnations. A cancellation finishes exactly those handles.

**Rejected, by reasoning.** Finishing every handle that the job has opened last would free the checkpoint of a process that it has only borrowed, from a suspended job for example.

**Cost.** One field in control format 6. The next job gets `AlreadyFinished` for that name, as after a job that has finished.

**Limit.** A handle that another program has opened too, or that is older than 0.5.0, stays unfinished until `process finish`.
`cancellation_ends_the_log_of_a_handle_that_another_program_has_opened` is expected to fail.

**Test.** `cancellation_finishes_the_handles_that_only_its_job_has_opened`.
