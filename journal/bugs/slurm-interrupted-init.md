# A preemption during `init` made the directory unusable

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** Every later allocation failed with "authority.pem exists".

**Cause.** `init` writes its files one by one, and the script took `client.toml` for the end. The directories of the
servers had the same flaw: their number is the default of the next allocation, so two of three would never have formed a
cluster.

**Fix.** All of them are created in a staging directory. Renaming it commits them, and any allocation that finds it
moves them into place before it starts a server.

**Rejected.** Deleting partial files in place: they may be the credentials of another cluster.

**Cost.** None measured.

**Test.** `interrupted_init_is_repeated`, in `deploy/tests/slurm_scenarios.py`.
