# A SIGTERM to the Slurm script requeued a stopped or hung job

**Found by** a model that tested the fixes of the Slurm script, and did not write them.

**How it showed.** `scancel --batch --signal=TERM` just after `job suspend` resumed the job. Under `--signal=B:TERM@75`,
a hung job was requeued without a limit.

**Cause.** A regression of the [fix for a shutdown](slurm-batch-host-shutdown-ends-chain.md), which requeued after every
SIGTERM.

**Fix.** The script requeues only if the signal also ends one of its background shells, and `run` has not reported a
failure.

**Cost.** After a SIGTERM to the script alone, its exit takes 5 s.

**Not fixed.** A shutdown within one pass of 2 s after `job suspend` resumes the job, as [a preemption
does](slurm-resumes-operator-suspension.md).

**Test.** `sigterm_to_script_alone_does_not_requeue` in `deploy/tests/slurm_scenarios.py`.
