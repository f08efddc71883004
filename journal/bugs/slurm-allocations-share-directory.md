# Two Slurm allocations used one directory

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** Slurm suspended allocation A, B took over, and A was resumed. A's agents joined B's cluster, and A's
suspension ended B's job. By the code, two allocations that waited for one dead holder could also both take over.

**Cause.** A takeover deleted the lock file. The old holder never looked again, and a second waiter could delete the new
file.

**Fix.** A takeover creates the next of a numbered series of lock files, and deletes nothing. All waiters compete for
that file with `flock`. The holder looks for a later file in each pass, and before it starts a server, suspends or
requeues. If there is one, it exits.

**Rejected.** Comparing the inode before the deletion, which only narrows the race.

**Cost.** One empty file for each takeover. A resumed allocation runs for up to one pass before it exits; its servers
and workers are fenced meanwhile. NFS and Lustre were not run.

**Test.** `one_waiter_takes_over_and_old_holder_exits`, in `deploy/tests/slurm_scenarios.py`.
