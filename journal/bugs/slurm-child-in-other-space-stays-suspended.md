# Slurm: a child in another space stays suspended

**Open.** Found by a model that tested the Python client, and did not write it.

**How it shows.** Under `slurm.sh`, a worker spawns a child through a further handle in another space, and waits for its result. After the first
requeue the child never runs again, and the worker waits until the idle limit ends the chain of allocations.

**Cause.** That `spawn` creates an implicit job. `suspend_active_jobs` suspends it, and only the job of `JOB_FILE` is resumed.

**No fix was tried.** The job finishes if the handle is in the space of the job.

**Test.** `child_in_another_space_is_resumed` in `deploy/tests/slurm_scenarios.py`, which is expected to fail.
