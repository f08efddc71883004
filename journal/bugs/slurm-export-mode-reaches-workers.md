# The `srun` of a worker dropped its environment under `sbatch --export=NONE`

**Found by** a model that tested the system and did not write it, as a lead. Another model reproduced it on real processes.

**How it showed.** A program that a worker started with `srun` lacked the variables of the worker, so it could not open the process.

**Cause.** `sbatch --export` sets `SLURM_EXPORT_ENV`, which is the default of `srun --export`. The [first fix](slurm-step-environment.md) overrode it
for the steps of the script, but workers still inherited it.

**Fix.** The script unsets it at its start. An unset only for the agent would miss `run --env '*'`, which copies the environment of the script.

**Missed at first.** A site-wide `SRUN_EXPORT_ENV=NONE` had the same effect, as a later model that tested the script suspected. The script
unsets that too, and the test sets both.

**Cost.** A worker that needs a restricted environment for its step must pass `--export` to `srun`.

**Test.** `srun_of_worker_passes_environment_despite_export_none`, on a real Slurm. Without the fix its job fails.
