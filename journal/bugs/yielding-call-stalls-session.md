# An asynchronous call stalled its session while it yielded

**Found by** a model that tested the fixes of jobs, and did not write them. No release had it.

**How it showed.** With `tokio::join!` of a checkpoint and 8 s of blocking computation, on a runtime with several threads, the checkpoint was not stored in the background.

**Cause.** A call that completes at its first poll [yields once](asynchronous-replay-withholds-checkpoints.md). `is_caller_polling` stayed true meanwhile, so the background
task neither uploaded nor renewed the lease.

**Fix.** The call returns the session to the background task before it yields. A drop of its future there still fails the handle with `Interrupted`, so the program cannot
continue without the result.

**Cost.** One more lock for each such call; not measured.

**Test.** `checkpoint_that_is_polled_once_is_uploaded_and_its_drop_fails_the_handle`.
