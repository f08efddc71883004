# `--env '*'` gave workers the Slurm variables of the batch host

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** With that option, the `mpiexec` of a worker started ranks on other nodes.

**Cause.** Only the agent lacked `SLURM_JOBID` and the node lists. `run` stored those of the batch script in the job,
and also `SLURMD_NODENAME` and the others, which are wrong on other nodes and in later allocations.

**Fix.** `run` gets no `SLURM_*` or `SLURMD_*` variable, except those that its options name in full.

**Missed at first.** A model that tested the fix found that `CUDA_VISIBLE_DEVICES` was still copied, and any variable
that a comment of the job file named. The GPU lists are now removed too, and only `--env NAME`
counts.

**Cost.** A job that was submitted earlier keeps its stored values.

**Test.** `env_pattern_copies_no_slurm_variable_of_batch_host` in `deploy/tests/slurm_scenarios.py`.
