# The Slurm script killed workers that were writing their results

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** Rank 0 had called `finish` and was writing its result when the job was suspended before the time
limit. The script requeued at once, with two minutes left. The result was missing. At first the job even reported
success; [another fix](unknown-exit-after-finish-counts-as-success.md) turned that into exit status 1.

**Cause.** The script waited for the workers only if every process had finished. It also exited at once after an
operator's suspension and after a failure, with the same effect.

**Fix.** Before any requeue or exit, the script supervises the cluster until `finishing_count` is 0. A requeue waits
only until 15 s before the time limit.

**Cost.** A requeue or exit is later by the time that those workers take. One that needs longer than the allocation is
still killed, and the job then ends with status 1.

**Tests.** `requeue_waits_for_finished_worker` and `exit_waits_for_finished_worker`, in
`deploy/tests/slurm_scenarios.py`.
