# No step started under `sbatch --gpus`

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** With `--nodes=2 --gpus=4`, Slurm refused each step of one node, and the allocation idled.
`--ntasks-per-gpu` made each `srun` fail.

**Cause.** A step inherits the GPU request of its job, here the total of all nodes.

**Fix.** The steps do not inherit the GPU variables. Servers and watchers ask for no generic resource. If the job counts
its GPUs in total, by task or by socket, each agent asks for the resources that `scontrol --details show job` lists for
its node.

**Failed attempt.** Removing `SLURM_GPUS` alone changed nothing: without a request of its own, the step was still
refused.

**Missed at first.** The first version used `--gres=gpu:N`, which Slurm refuses on nodes with unequal counts. A model
that tested the fix found that, and the options that work: `--gpus=N` with an `--exclude` of the other nodes
(`workers_get_all_gpus_of_unequal_nodes`).

**Cost.** One more query of the controller. Workers lack `SLURM_GPUS`, `SLURM_GPUS_PER_NODE` and the like;
`SLURM_GPUS_ON_NODE` is not removed.

**Test.** `workers_get_all_gpus_of_their_node`, with links to `/dev/null` as devices, in
`deploy/tests/slurm_scenarios.py`.
