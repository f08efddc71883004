# The hold after a silence restarts workers that have no successor

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** The only machine of a job of 4 was cut off for 16 s, and one slot was free. One process moved, and the other
three live workers were killed when the machine returned (3 of 3 runs). 0.2.0 does so too.

**Cause.** The open of the first successor holds the job, and [an expired assignment](expired-worker-killed-without-successor.md) of a held
job ended at once. That is right for a worker that started in the hold, but not for one that was live before it.

**Fix.** Such a worker keeps its assignment until its successor has a slot, as outside a hold. If its machine returns, its first renewal
ends the hold.

That alone would have weakened the hold after a long outage: a stalled hold ends if it awaits a worker that may only be paused, so the logs
without a slot would never have been checked. A worker on a lost agent now counts as one without a slot, and borrows that of a verified
member. Only then does its assignment end.

**Cost.** Control format 5. In a hold without a deadline, one round of borrowers loses its workers every 30 s, until the machine returns.

**Tests.** `hold_ends_no_assignment_whose_successor_has_no_slot` and `hold_after_an_outage_lends_its_slot_to_a_process_of_a_lost_agent`.
