# A resumed job hung if its worker without a slot had another shape

**Found by** a model that tested recoveries, and did not write them.

**How it showed.** Three independent workers, one with `memory`, were resumed on two slots. Two waited at the replay barrier for the third, which waited for their slots.

**Cause.** A slot was lent only between workers of equal shapes.

**Fix.** If no such pair exists, the borrower gets the agents on which it fits after the fewest lenders have left. When the barrier opens, all workers return to the
queue if any still waits, and the scheduler places the job as it did at the resume. Each repeats its replay. The borrower is recorded as its own lender, so no stored format changes, and an older leader only leaves it in its slot.

My first version requeued only the borrower. The generated test showed that other workers take the rest of what a lender has freed, so that it never returns. Requeuing the workers after the first waiting one still gave another packing.

A model that tested the fix found two more hangs, which `regressions/test_slot_loans.py` shows. A worker without streams took that rest and kept it, so none starts during such a loan while a worker with streams is queued. Without that condition, a third tester saw a borrower wait for such a worker beside empty agents, and all workers restart when the barrier opened.
And no loan was made beside a free slot that was reserved for an older job, so a lender now leaves even then.

**Rejected.** A free spare slot without any lender. A job that merely waits behind another would then use the slots of recoveries.

**Tests.** `test_resumed_worker_is_verified_in_the_slot_of_another_shape`, and `barrier_opens_for_any_shapes_that_each_fit_and_the_first_placement_returns` for 500 generated jobs.
