# The hold gave the slot of a producer to its consumer for good

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** Both were resumed on one slot. The consumer got it to check its log, and then blocked on the producer, which had none.

**Cause.** Nothing reversed the loan.

**Fix.** The hold records whom the scheduler had given each slot, through any chain of loans, and its last command returns them. Reading that
code showed two more faults. A worker that uses only further handles never lent its slot. And a paused survivor could lose its slot, and so
be rolled back; now it ends the hold.

**Cost.** The last borrower of each slot starts once more.

**Test.** `r26_process_without_a_slot_borrows_that_of_a_verified_one`. Its predecessor asserted that the borrower keeps the slot.
