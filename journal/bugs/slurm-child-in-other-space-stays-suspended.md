# Slurm: a child in another space stayed suspended

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker spawned a child through a further handle in another space, and waited for its result. After
the first requeue the child never ran again.

**Cause.** That `spawn` creates an implicit job. `suspend_active_jobs` suspended it, and only the job of `JOB_FILE` was
resumed.

**Fix.** Before it suspends a running implicit job, the script records it in a file as a child of the job that the last
allocation ran. It resumes the child once that job runs again, and so has passed the checks of `run --resume`.

**Rejected.** Leaving implicit jobs running: the children of a cancelled submission would then run beside another job.

**Cost.** A child starts about 2 s after its parent, and replays from its last flushed checkpoint.

**Test.** `child_in_another_space_is_resumed` and `child_in_another_space_is_resumed_only_with_its_parent` in
`deploy/tests/slurm_scenarios.py`.
