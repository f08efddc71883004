# The next allocation resumed a child job that an operator had suspended

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** The parent had finished, an operator began to suspend its child, and the batch host was lost. The next allocation resumed the child.
The model that fixed it found the same after a preemption.

**Cause.** The records of a running and of a stopped job named only the parent.

**Fix.** Once the parent has finished, they name its children, and the next allocation checks each. The script starts no suspension of its own while
another party suspends a child.

**Cost.** One empty file for each child job. The short windows that the README lists for a parent exist for a child too.

**Tests.** `operator_suspension_of_child_is_kept_after_batch_host_loss` and `operator_suspension_of_child_is_kept_after_preemption`, on a real Slurm.
`child_of_finished_job_continues_after_preemption` checks that the signal of a preemption does not count as an operator.
