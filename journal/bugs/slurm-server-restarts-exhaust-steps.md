# A server that kept exiting could use up the steps of a Slurm job

**Found by** a model that tested the deployment files on a real Slurm, and did not write them, as a lead.

**How it showed.** A failing server was started every 2 s. Each start is a step, so by calculation the default
`MaxStepCount` of 40,000 is reached within a day. Slurm then refuses every step, also those of healthy servers.

**Cause.** Restarts had no backoff.

**Fix.** The interval between the starts of one server doubles from 2 s to 120 s, which is 720 steps a day. It is reset
when a start is 240 s old.

**Cost.** After a long fault has ended, the server returns up to 120 s later. The step of an agent that `srun` cannot
start is still retried every 10 s; an agent that exits restarts inside its step.

**Test.** `failing_server_is_restarted_with_backoff`, in `deploy/tests/slurm_scenarios.py`.
