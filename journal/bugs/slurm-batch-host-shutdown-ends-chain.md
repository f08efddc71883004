# An orderly shutdown of the batch host ended the chain of allocations

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** After SIGTERM to the processes of the batch host, the Slurm job was `FAILED`. After a power loss it
was requeued.

**Cause.** The script took each SIGTERM for `scancel`, and exited. Slurm then killed the watchers.

**Fix.** The handler requeues the job if Slurm still lists it as running, which it does not after `scancel`. A killed
`sleep` no longer ends the script before its own signal arrives.

**Regression.** The first version also [requeued after a signal to the script
alone](slurm-sigterm-requeues-stopped-job.md).

**Cost.** `scancel --full --signal=TERM` now requeues the job. Plain `scancel` stops it.

**Not fixed.** The requeue needs `munged` and the network. No real shutdown by systemd was tested.

**Test.** `shutdown_of_batch_host_requeues` in `deploy/tests/slurm_scenarios.py`.
