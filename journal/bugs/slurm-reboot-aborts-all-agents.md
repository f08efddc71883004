# The reboot of one Slurm node restarted every worker

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** A node lost power and was back within `SlurmdTimeout`. `srun` printed "Aborting, io error and missing
step", and the workers of the three healthy nodes died with their peer checkpoints. Also, a node whose shell loop was
killed had no agent until the next allocation.

**Cause.** All agents were one step. `--no-kill` covers a node that is set down, but not an I/O error of `srun`. And
Slurm cannot restart one task of a step.

**Fix.** Each node has its own step, which the script starts again when it ends, at most every 10 s. The shell loop
stays inside it, so that workers still outlive their agent.

**Wrong guess.** [The first design](../slurm.md) rejected this for its 800 clients. Its trials lost nodes by killing
namespaces on loopback, and never rebooted one.

**Cost.** One `srun` took 3.7 MB of proportional memory, 2 processes and 5 threads on the batch host. No more than 6
nodes were run.

**Tests.** `reboot_restarts_only_workers_of_that_node` and `agent_returns_after_kill_of_its_shell_loop`, in
`deploy/tests/slurm_scenarios.py`.
