# A newer checkpoint leaves a reopened handle unfinished

**Open.** Found by a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker finishes a task on a further handle, is cut off for a lease, and saves a checkpoint on its own machine. Its successor lacks
that checkpoint, and opens the handle again. The first machine returns, and the successor is killed. The third worker restores the newer checkpoint,
never opens the handle, and completes all work. `run` exits with 1, and reports that the handle is unfinished and work may be missing.

**Cause.** The open of the successor has made the handle unfinished again. Only a resume undoes that, in `retain_reopened_handles`, but a later worker
can restore a newer checkpoint than an earlier one without a resume.

**No fix was tried.** The job succeeds if the first machine does not return.

**Test.** `tools/known_issues/newer_checkpoint_leaves_handle_unfinished.py`, which is expected to fail.
