# A suspension during the replay of a resume skipped the cooperative stop

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** `job suspend --timeout 60s` exited with 0 at once, and `job branch` was refused.

**Cause.** Behind a closed barrier there is nothing to flush, so every suspension ended at once.

**Fix.** It waits if an awaited process has asked `is_suspend_requested`. A failure behind the barrier still ends it at once, and a timeout there does not forget that the process has asked.

**Cost.** Such a suspension lets the barrier open. To abandon a resume at once, use `--timeout 0s`.

**Tests.** `test_suspension_during_the_replay_of_a_resume_is_cooperative`, and two in `control/tests/barriers.rs`.
