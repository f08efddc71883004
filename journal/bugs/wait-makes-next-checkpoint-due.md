# The wait for a checkpoint made the next one due

**Found by** a model that tested the fixes of the schedule, and did not write them. 0.3.0 has it too.

**How it showed.** A worker waited for a checkpoint whenever one was due. With a flush of 5 s, it saved after every step of 0.05 s, for good.

**Cause.** That wait is no call, so it counted as computation after the checkpoint. The period also started before it.

**Fix.** At the commit, the schedule discards the time since the checkpoint started, and starts the period again.

**Failed attempt.** Stopping the clock when the wait begins. A caller of the session need not wait, and
`flush_that_waits_for_admission_takes_a_newer_checkpoint_and_its_deadline` showed that its computation was then lost.

**Rejected.** Counting the wait as the cost from which the period follows. One waited checkpoint would lengthen the period of the others.
So a program that always waits for a slow flush still computes only for one period between two.

**Cost.** What another thread computes during the wait does not count, so its replay can be longer by one flush.

**Test.** `wait_for_a_checkpoint_does_not_make_the_next_one_due`.
