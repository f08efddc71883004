# An accepted divergence applied to the next program

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** `job resume --accept-divergence` failed during its hold. A plain resume with a third program then diverged without an error.

**Cause.** Only a checkpoint ended an acceptance.

**Fix.** The hold keeps the acceptances that it replaced. A resume restores them if that hold never ended, since nothing was logged under it.
Clearing them instead would drop an earlier acceptance that a log still needs.

**Cost.** An operator who suspends a job during such a hold must pass the option again.

**Test.** `r25_acceptance_ends_with_a_resume_that_never_left_the_hold`.
