# The allocation of a failed job idles while a child waits in `open` (open)

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the Slurm script, and did not write it.

**How it showed.** The parent failed, and the script suspended its child job. A worker of the child had called `finish`, and then
opened a further handle. That `open` waited for a resume, and the script waited for the exit of that worker.

**Cause.** The exit path of `run_job` calls `wait_for_finishing_workers 0` without `needs_resume`, so it ignores `has_blocked_open`.

**No fix was attempted.** It was found just before the release. The other path resumes by calling `run_job` again, which a failed
parent rules out, so this one needs its own resume of the children.

**Test.** `tools/known_issues/slurm_failed_parent_blocks_open.py` is expected to fail.
