# An error of the shared file system on the batch host ended the chain of allocations

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** After 5 s of ENOTCONN on the batch host, the script exited with 1. All workers stopped, and nothing
requeued the job.

**Cause.** Each pass ran `rm -f` under `set -e`. That ignores a missing file, but not ENOTCONN, EIO or ESTALE.

**Fix.** No removal ends a pass. The removal of the record of the running job is repeated until the requeue, because the
next allocation would take the suspension for an operator's. The creation of the state directory and the open of the
lock file are retried for 60 s.

**Missed at first.** A model that tested the fix found two more cases. Without the mount, `rm -f` succeeds, so the
removal now checks the directory (`missing_mount_during_suspension_does_not_end_chain`). An outage while the agents
started made `run` fail, so the script now waits for the cluster file (`run_waits_for_unreadable_cluster_file`).

**Cost.** A submission with a wrong or unwritable directory fails after 60 s instead of at once.

**Longer outages.** One of over 60 s at a requeue, or any during `init`, still ended the chain. The 60 s serve only to
report a wrong directory, so they now apply only at the start of the first allocation, where they also cover `init`.
Before a requeue and in a later allocation, the script retries until the time limit. So a later allocation whose directory
has become unwritable for good holds its nodes until then.

**Limit.** An outage that lasts until the time limit, or that begins in the milliseconds in which `run` reads its files,
ends the chain with a status other than 0. Another `sbatch` continues the job.

**Tests.** `file_system_error_on_batch_host_does_not_end_chain`, `long_file_system_outage_does_not_end_chain`,
`long_file_system_outage_after_requeue_does_not_end_chain` and `file_system_outage_during_init_does_not_end_chain`, in
`deploy/tests/slurm_scenarios.py`.
