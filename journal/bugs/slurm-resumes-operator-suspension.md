# The Slurm script resumed a job that an operator had suspended

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** `job suspend` was in progress when the time limit came near. It reported `suspended`, and the next
allocation resumed the job.

**Cause.** The script took any suspension that ended after its own SIGTERM for its own.

**Fix.** It suspends only a job that is `running`, and otherwise exits as `run` does. Slurm can also requeue by itself,
so the script records in a file a stop that it sees and has not begun. An allocation that finds the file, and the job
still stopped, exits.

**Failed attempt.** The first version recorded the running job, and took any later stop without the script's mark for an
operator's. But the SIGTERM of a preemption also reaches `run`, which suspends the job, so a preemption could have ended
the chain. `suspension_by_signal_of_preemption_is_resumed` shows that.

**Not fixed.** A `job suspend` that comes after the script's own suspension has begun changes nothing in the cluster, so
the script cannot see it.
Neither does it see one that a preemption follows within one pass of 2 s.
A second attempt looked for a trace that the script could read. The control shard records no event for a suspension of a
job that is suspending or suspended, and does not raise its revision; at most it lowers the timeout. A fix needs such a
record, and so a new control format. `late_operator_suspension_is_kept` shows the bug, as an expected failure.

**Cost.** One `job list` every 2 s.

**Tests.** `operator_suspension_is_not_resumed_after_signal` and `operator_suspension_is_not_resumed_after_preemption`,
in `deploy/tests/slurm_scenarios.py`. Their first version had a worker that made no call, and a suspension does not wait
for such a worker.
