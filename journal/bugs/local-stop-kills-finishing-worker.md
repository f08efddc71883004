# `local stop` killed a worker that was writing its results

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** In the runbook's backup, `job suspend` returned while a worker that had called `finish` still ran. `local stop`
then killed it without a message. No worker is started after a `finish`, so its results were lost.

**Cause.** A suspension leaves such a worker running on purpose, and only the Slurm script waited for it.

**Fix.** `local stop` waits for those workers, and fails with nothing stopped after `--timeout`. `--force` kills them. Waiting in
`job suspend` was rejected: it would not cover a failed or running job, and such a worker may itself wait for the resume.

**Test.** `local_stop_waits_for_a_worker_that_has_finished_its_process`.

**Cost.** `local stop` can fail. With running workers and no control shard it takes 20 s longer, and then kills them all. In a running
job, a worker that calls `finish` after the check is still killed, and `job attach` reports it.
