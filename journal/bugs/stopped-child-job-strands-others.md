# `run` gave up on healthy child jobs, and waited for stopped ones

**Found by** a model that tested the Slurm script and child jobs, and did not write them.

| How it showed | Cause | Fix |
|---|---|---|
| After one child job was cancelled, or a worker was killed after its `finish`, no `sbatch` completed the other children. | The wait ended at the first failure, and such a one is permanent. This was a regression of [an earlier fix](child-job-outside-exit-status.md). | As within one job, the others run to their end. While one is suspended the exit status is 75, so Slurm requeues. |
| A child job failed while its parent waited for its result, and `run` hung. | Children were listed only after the parent had succeeded. | They are listed every 5 s, and a failed one ends `run` with 1. |
| `run --resume` hung on a suspended child whose finished worker opened a further handle. | The resume skipped a job without an unfinished process, to avoid a race with its end. | It resumes every one, and ignores the refusal of one that has ended. |
| After an upgrade from 0.2.0 or 0.3.0, a suspended child was neither resumed nor awaited, and the Slurm job completed. | A child job from before control format 5 does not list its ancestors. | The origin of its unfinished processes stands in. |

**Rejected.** Waiting for the descendants of a cancelled job: they may wait for it for ever, and `run` does not wait for those of a cancelled
parent either. Suspending the parent of a failed child: `job attach` changes no job, and the cluster can abandon a suspension.

**Cost.** `run` waits for a child that never ends even if its parent has failed after `finish`, so the test that expected the opposite was replaced.
Under Slurm, a failed child ends the allocation without a flush, and the parent replays from its last flushed checkpoints.

**Limits.** A child job from before 0.4.0 has no origin once it has ended, so its cancellation or a failure after `finish` is not reported. One of a branch
counts as a child of the original job.

**Tests.** `child_of_a_job_that_failed_after_its_finish_is_awaited_and_suspended`, `cancellation_of_a_child_ends_the_wait_for_its_own_child`,
`failed_child_ends_run_while_its_parent_waits`, `run_resumes_a_child_whose_processes_have_all_finished`,
`child_job_of_format_4_is_part_of_the_outcome_of_its_parent`.
