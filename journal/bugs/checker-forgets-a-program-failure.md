# The simulator's checker forgot a program failure too early

**Found by** seed 1008300716 at 65f1c383, in 1 of 400 variations: "P6: worker 5:4 (Open) was replaced, although its lease was valid".

**Cause.** The check was wrong, and the product is unchanged. A noisy program diverged twice at the same put. At the frontier of its next worker, the
control leader therefore moved the process, as intended. That worker completed a new call in the 2 ms between the decision and the kill, so the
checker no longer counted its program as failing. It allows 5 s for such a decision, but from the last sample that saw the failure. Samples are
50 ms apart, and the worker lived for 29 ms.

**Fix.** The call that ends a failure also records the time of the last sample for its worker. The verdict is now that of a worker that had a sample.

**Test.** `program_failure_justifies_a_move_until_the_decision_timeout_after_a_new_call`, which failed before. It also checks that a later move, and
a move without a failure, remain violations. The seed passes at 65f1c383 with only this change.
