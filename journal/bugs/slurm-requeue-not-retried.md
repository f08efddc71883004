# An outage of `slurmctld` ended the chain of allocations

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** The controller was down for 45 s when the suspension ended. The script exited with over a minute
left.

**Cause.** It tried `scontrol requeue` once, and took any error for `--no-requeue`.

**Fix.** The script and the watchers share one function. It retries until the job has left this allocation, or the
controller shows `Requeue=0`.

**Cost.** None measured.

**Test.** `requeue_outlasts_controller_outage`, in `deploy/tests/slurm_scenarios.py`.
