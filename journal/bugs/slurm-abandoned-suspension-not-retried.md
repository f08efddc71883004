# The Slurm script did not retry an abandoned suspension

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** The cluster abandoned the suspension after SIGUSR1, because a finished worker still used a further
handle. The job ran on without a requeue. A later `job suspend` was then resumed by the next allocation.

**Cause.** After its request the script stopped querying the job, and took any later suspension for its own.

**Fix.** It keeps querying. If the job goes from `suspending` to `running`, it forgets its request, and makes another
after 10 s, 20 s and so on, or at once near the time limit. If it never saw `suspending`, it repeats the request.
Retries use `job suspend`, because a second SIGTERM can end `run`.

**Rejected.** Retrying at once: the handle may need the other workers, which each suspension stops. Forgetting the
request whenever the job runs: a request that commits late would count as an operator's, and end the chain.

**Cost.** One `job list` every 2 s during a suspension.

**Test.** `abandoned_suspension_is_retried` and `operator_suspension_after_abandoned_one_is_kept` in
`deploy/tests/slurm_scenarios.py`.
