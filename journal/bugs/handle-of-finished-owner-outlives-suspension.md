# A further handle of a finished process outlives a suspension

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** A worker finished its own process, and worked through a further handle. It took a task that was put after `job
suspend` had returned. 0.2.0 does so too.

**Cause.** `stop_job` leaves the worker of a finished process assigned, so that it can write its results. It therefore stays current,
and its handles were not revoked.

**No right suspension exists.** `finish` frees the log of the worker's own process, so a second worker fails in its first `open`.
Revoking the handle would turn a suspension into the loss of its remaining work.

**Fix.** The job is never reported as suspended while such a handle is unfinished. The suspension awaits it, which covers a worker that
only finishes its handles in another order. If it is still unfinished at the end, the job returns to `running` with no worker stopped, and
`job suspend` fails with the name of the handle. A handle that such a worker opens in a suspended job waits for the resume. Shell
commands are exempt, like any outside client.

**Failed attempt.** The first version let an idle handle end the suspension, like any idle process. A model that tested it, and did not write it, saw
`job suspend` fail after 4 s of its 60, while the worker wrote its results. Only the timeout ends that wait now
(`suspension_waits_until_its_timeout_for_an_idle_handle_of_a_finished_worker`).

**Rejected, by reasoning.** Refusing the command at its start would fail at random for a job whose workers are just ending, and would
flush no checkpoint before the end of an allocation.

**Cost.** Control format 5. A job cannot be suspended while it has such a worker. A job that fails still leaves that worker running, and
so does a suspension after the worker has been silent for the lease.

**Open for a job that fails.** Revoking the handle loses its remaining work. Keeping the job from failing until the handle ends can
hang for ever, because the handle may wait for the failed process. So it runs on: `failed_job_has_no_running_handle`, expected to fail.

**Tests.** `suspension_is_abandoned_while_a_finished_owner_has_a_handle`, `finished_owner_opens_no_handle_while_its_job_is_suspended` and
`suspension_fails_while_a_finished_worker_uses_a_further_handle`.
