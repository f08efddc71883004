# The Slurm script changed the exported variables of a job

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** After `sbatch --export=ALL,name=run7,end_time=86400,nodes=512`, the worker got other values and no
`nodes`. The job succeeded.

**Cause.** An assignment in Bash keeps the export attribute of an inherited variable, and an array is not exported. The
shells on the other nodes did the same with their locals and constants.

**Fix.** Each shell saves its environment before its first assignment. It restores the differences for each step, server
and agent, for `run` and for the prepare command.

**Rejected.** A prefix for all variables: one forgotten local would bring the bug back. `env -i` with the whole
environment: it puts secrets on a command line.

**Failed attempt.** The first version kept the differences in a local array, and so lost a variable of that name. The
test found it.

**Cost.** A few short processes for each start. The value of a colliding variable is on the command line of `env` until
its `exec`.

**Test.** `variables_of_script_do_not_replace_exported_ones`, which exports every word of the script, in
`deploy/tests/slurm_scenarios.py`.
