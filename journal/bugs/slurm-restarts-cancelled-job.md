# A job that `scancel` had stopped ran again

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** A job with a wrong argument was cancelled, and the corrected one was submitted in another space of
the same directory. Both ran, the old one overwrote the results, and Slurm reported success. Also, a program that was
changed after `scancel` ran without the hold of a resume, after which neither version could continue the job. The hold
of a job that has lost all its workers had fixed that second case before this change.

**Cause.** `scancel`, a preemption and a lost batch host leave the job `running` in the cluster, and the next allocation
started its agents at once.

**Fix.** An allocation starts the servers, suspends every active job with timeout 0, and only then starts the agents and
`run --resume`. The cluster now serves before the agents exist, so processes would crowd on the first agent to register.
The script therefore waits up to 30 s for all agents.

That order also gave a place for `TUPLELOG_PREPARE_COMMAND`. Without it, `job update`, `job branch` and
`--accept-divergence` could not be used under Slurm, because no server runs while the job is stopped.

**Cost.** The start has two more phases of at least 2 s each. A job that was submitted by hand to the cluster of an
allocation no longer continues by itself in the next one.

**Tests.** `cancelled_job_stays_stopped_beside_another` and `cancelled_job_is_suspended_for_prepare_command`, in
`deploy/tests/slurm_scenarios.py`.
