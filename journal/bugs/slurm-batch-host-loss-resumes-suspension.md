# After the loss of the batch host, the requeue resumed a suspended job

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** The batch host was lost, an operator ran `job suspend`, a watcher requeued, and the next allocation
started all workers again.

**Cause.** Only the script recorded a stop that it had not begun, and it was dead.

**Fix.** The script also keeps an empty file while it follows the job. It removes the file before its own suspension, and
when it exits, as after the SIGTERM of a preemption, which makes `run` suspend the job. An allocation that finds the file,
and the job suspended or failed, exits. The file is ignored if another submission has owned the directory since.
The failed attempt in [slurm-resumes-operator-suspension.md](slurm-resumes-operator-suspension.md) lacked the removal at exit.

**Failed attempt.** The first version removed the file only in the `EXIT` trap. A second SIGTERM ends Bash inside that
trap, which is the inferred cause of one failure in 14 runs of `suspension_by_signal_of_preemption_is_resumed`. SIGTERM
now has its own trap, which first ignores the signal.

**Rejected.** A query by the watcher before it requeues: the suspension can follow the query, and Slurm or an
administrator can requeue without a watcher.

**Cost.** The job waits in the queue for an allocation that only exits. If `run` gets SIGTERM and the script gets only
SIGKILL, the chain ends with the job suspended.

**Tests.** `operator_suspension_after_batch_host_loss_is_kept` and `repeated_sigterm_does_not_interrupt_exit_handler`,
in `deploy/tests/slurm_scenarios.py`.
