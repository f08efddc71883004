# `process finish` frees a handle that its job needs

**Open.** Found by a model that tested the operator's tools, and did not write them.

**How it shows.** A worker opens and finishes the handle `setup` at each start. While its job is suspended, `process finish setup` exits with 0,
without `--force`. The resumed job gets `AlreadyFinished`, and fails for good.

**Cause.** `summarize_owner` gives no owner for a retained handle, so the guard of `process finish` passes.

**No fix was tried.** The manual, which recommended that command for freeing the log of such a handle, now states the risk.

**Test.** `tools/known_issues/finish_frees_needed_handle.py`, which is expected to fail.
