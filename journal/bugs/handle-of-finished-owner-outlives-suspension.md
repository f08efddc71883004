# A further handle of a finished process outlives a suspension

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** A worker finished its own process, and worked through a further handle. It took a task that was put after `job
suspend` had returned. 0.2.0 does so too.

**Suspected cause.** `stop_job` leaves the worker of a finished process assigned, so that it can write its results. It therefore
stays current, and its handles are not revoked.

**Open.** The next incarnation of that handle would get the task, but nothing starts the worker of a finished process again.

**Test.**
[`handle_of_finished_owner_outlives_suspension.py`](../../tools/known_issues/handle_of_finished_owner_outlives_suspension.py),
expected to fail.
