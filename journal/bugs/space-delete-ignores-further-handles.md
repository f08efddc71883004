# `space delete` ignores further handles that cross spaces

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** Without `--force`, it deleted the checkpoint of a further handle whose job was suspended in another space. The resumed job exited with 0 and a sum of
40 instead of 55. And after `space delete --force` of a job whose agent was dead, its handle in another space took 30 of 30 later puts.

**Cause.** The command related a job only to its own space.

**Fix.** Its guard also refuses a space with a handle that a worker of an unended job may open again, finished or not. With `--force`, it cancels the jobs of the
space and revokes their handles first. Revoking afterwards cannot work, because the deletion removes the rows that name the owner.

**Later.** The guard ran in the command, so a handle that was opened between the check and the deletion was deleted. Workers now have no handles in
other spaces, and the control shard checks the guard in the commit that deletes (`space_with_a_job_that_has_not_ended_is_not_idle`).

**Cost.** A worker that deletes a scratch space needs `--force`, until a checkpoint has freed its finished handle there.

**Test.** `space_with_a_further_handle_of_a_suspended_job_is_not_deleted` and `worker_of_a_deleted_job_takes_nothing_in_another_space`.
