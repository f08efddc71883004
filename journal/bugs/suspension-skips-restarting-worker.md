# A suspension did not wait for a worker that was restarting

Found by two models that tested the operator's tools and the survivors of a crash, and had written neither.

**How it showed.** `job suspend` exited with 0 while a successor started. A cooperative rank was killed before its `suspend`, so no branch or
other program could continue. Another program lost its peer checkpoint, and resumed at step 0 instead of 135.

**Cause.** The suspension awaited the processes that were open at its start. It also ended at once during any hold, and only the incarnation
knew whether its program cooperates.

**Fix.** It also awaits members that have been opened and will run again, and each process that is opened later. One without a slot counts
as idle after 2 s. Only the hold after a resume skips the wait. A process reports its first `is_suspend_requested`, so a checkpoint of its
successor does not count as its stop.

**Cost.** One control command for each cooperative incarnation. A suspension during a recovery lasts until that has ended, or until its timeout.

**Tests.** `suspension_waits_for_a_worker_that_is_restarting`, `suspension_waits_for_a_process_that_is_first_opened_during_it`,
`checkpoint_of_a_successor_does_not_end_the_wait_for_the_suspend_of_its_program`.
