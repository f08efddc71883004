# `process finish` frees a handle that its job needs

**Found by** a model that tested the operator's tools, and did not write them.

**How it shows.** A worker opens and finishes the handle `setup` at each start. While its job is suspended, `process finish setup` exits with 0,
without `--force`. The resumed job gets `AlreadyFinished`, and fails for good.

**Cause.** `summarize_owner` gives no owner for a retained handle, so the guard of `process finish` passes.

**Fix.** The summary of a retained handle names its owner, so the command needs `--force`.

**Test.** `summary_of_a_finished_handle_has_its_owner_while_the_log_is_kept`. The reported scenario passes on real processes.

**Cost.** None.
