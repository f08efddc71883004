# The loss of the batch host did not always requeue the job

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** If it died while the script waited for the lock, the allocation held its nodes and did nothing. If it
died in the last minute, the job ended as `TIMEOUT`.

**Cause.** The watchers ran inside the step of the agents, which starts after the lock. And they always waited for 60 s
of silence.

**Fix.** The watchers are the first step, and read a heartbeat file of their own Slurm job. After 6 s of silence they
ask for the end time, and requeue 15 s before it at the latest.

**Failed attempt.** The first version went on as soon as it had started `srun`. Under load it reached the lock before
the tasks ran, and a loss at that point left a step without tasks (inferred from `squeue`). The script now waits for a
line from each watcher.

**Cost.** Each node reads the file every 2 s instead of every 10 s. A loss between the start of the script and that of
its watchers is still unnoticed, because nothing else runs yet.

**Not fixed.** No change of the script closes that window, because the host can fail before its first command. Only Slurm
can act then, and with `--no-kill` Slurm 22.05 keeps the allocation. Without `--no-kill`, the loss of any node would end
the allocation and restart every worker. `batch_host_loss_before_first_step_requeues` shows the bug, as an expected
failure.

**Tests.** `batch_host_loss_during_wait_for_lock_requeues` and `batch_host_loss_near_time_limit_requeues`, in
`deploy/tests/slurm_scenarios.py`.
