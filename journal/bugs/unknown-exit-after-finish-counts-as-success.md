# A job succeeded although a worker had not written its results

**Found by** three models that tested recovery, unusual environments and the Slurm script, and wrote none of them.

**How it showed.** `run` exited with 0 and the result file was missing. The worker had called `finish`, and then its
exit status was lost with its record, its machine died, a signal killed it, or its own agent killed it after an absence
of more than the lease.

**Cause.** After `finish`, an unknown status counted as success in the control shard, and so did SIGKILL and SIGTERM in
`run`. A finished process of a lost agent was retired without a trace, so the returning agent found a worker that no
list had, and killed it.

**Fix.** Only exit code 0 is a success. A finished process of a lost agent is retired with the outcome "unknown", so
that its job still ends, and stays in a second list of that agent, which neither starts nor kills such a worker. Its
exit report replaces the outcome. `job list` has `finishing_count`, the finished processes whose worker still runs.

**Rejected.** Keeping the assignment until the exit is reported: the job of a dead machine would never end, and an agent
starts any assignment that it has no record of. Restarting the worker is impossible, because `finish` frees the log.

**Cost.** Control format 4 and the wire. `run` now exits with 1 if a machine is lost between `finish` and the exit, even
if the results are complete.

**Tests.** `unknown_exit_after_finish_is_a_failure` and
`finished_worker_of_a_lost_agent_has_an_unknown_outcome_until_the_agent_reports_it` in `tuplelog-state`, and
`crash_or_kill_after_finish_fails_run`, which used to expect exit code 0 after a SIGKILL.
