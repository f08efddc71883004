# Slurm steps had the wrong environment

**Found by** a model that tested jobs under Slurm, and did not write the script.

**How it showed.** With `sbatch --export=NONE`, every step failed with "execve(): bash: No such file or directory". On several nodes, a worker
that ran `mpiexec` hung or failed.

**Cause.** `srun` inherits the export mode of `sbatch`, so the steps had no `PATH`. And a worker inherits the variables of the step of its agent.
By those, MPICH launches its ranks through `srun`, outside the process tree that the agent supervises.

**Fix.** Each step has `--export=ALL` and `--mpi=none`. The agent starts without the four variables by which MPICH detects Slurm. The current names of
three of them stay, for programs that read them. Only MPICH was tested, and only with `MpiDefault=none`.

**Cost.** A worker no longer sees `SLURM_JOBID`, `SLURM_NODELIST`, `SLURM_NNODES` and `SLURM_TASKS_PER_NODE`.

**Tests.** `steps_get_environment_despite_export_none` and `mpiexec_of_worker_stays_on_its_node`, on a real Slurm. Without the fix neither had ended
after 100 s; with it both take 12 s.
