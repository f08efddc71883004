# A newer checkpoint leaves a reopened handle unfinished

**Found by** a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker finishes a task on a further handle, is cut off for a lease, and saves a checkpoint on its own machine. Its successor lacks
that checkpoint, and opens the handle again. The first machine returns, and the successor is killed. The third worker restores the newer checkpoint,
never opens the handle, and completes all work. `run` exits with 1, and reports that the handle is unfinished and work may be missing.

**Cause.** The open of the successor has made the handle unfinished again. Only a resume undoes that, in `retain_reopened_handles`, but a later worker
can restore a newer checkpoint than an earlier one without a resume.

**Fix.** The `finish` of the owner also finishes each handle that had finished once and that only an earlier worker has opened again. For a worker
that never opens its own process, exit code 0 does that too, if the worker has finished some handle. Otherwise the 0 may hide a crash.

Retaining the handle again at each restart was rejected: that voids its peer checkpoints, and a hold would no longer await it.

**Tests.** `finish_of_the_owner_finishes_a_handle_that_only_an_earlier_worker_has_opened_again` and
`exit_code_0_after_a_finish_ignores_a_handle_that_an_earlier_worker_has_opened_again`. The reported scenario passes on real processes.

**Cost.** One flag for each process in format 5. Until the owner finishes, the handle is listed as unfinished.
