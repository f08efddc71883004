# The progress timeout killed a worker that waited for its checkpoint

**Found by** a model that tested recovery, and did not write it.

**How it showed.** Under `--progress-timeout 8s`, a `checkpoint(wait=True)` over a slow link was killed with "no call
within the progress_timeout". Each successor died in the same call, and the job failed.

**Cause.** The session recorded the end of a call when any checkpoint started, so the wait counted as computation.

**Fix.** A waited checkpoint is a call until it has committed. It costs nothing.

**Test.** `waited_checkpoint_is_a_call_until_it_has_committed`.
