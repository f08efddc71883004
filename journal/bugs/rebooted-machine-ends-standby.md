# A machine that returns without its worker ends the standby

**Found by** the model that fixed [the promotion of a standby without calls](standby-without-calls-never-promoted.md), as a limit of that.

**How it showed.** A machine was killed, and returned after 20 s, within a replay of 25 s. The standby was killed, a third worker began
the replay again, and the recovery took 45 s instead of 26 s. No survivor is affected.

**Cause.** A standby ends as soon as the machine of its original is heard, since the original may be alive. The report that it is dead
arrives later, and restarts the process in place.

**Fix.** A standby ends at once only if its original itself is heard. If only the machine is, it waits 2 s for a report of the exit. The leader answers
the report of a kill with `Busy` while the standby exists, and from then on lets that be promoted. The agent repeats the report, so a new leader learns it too,
and it restarts the process in place if the standby ends. A worker with a standby no longer counts as running when the leader decides on a hold (R26).

Handing the assignment to the standby at the report was rejected. That promotes a worker before the end of its replay, which the hold and the count of failures do not expect.

**Cost.** The standby of a worker without an open handle runs for 2 s more after its machine has returned, and cannot be promoted meanwhile. No stored format changes.
A crash of the original, unlike a kill, still ends the standby, so that it counts as a failure.

**Tests.** `standby_takes_over_although_the_machine_has_returned_without_its_worker`, `standby_outlasts_the_return_of_a_machine_without_its_worker`,
`deferred_exit_restarts_the_worker_in_place_if_its_standby_exits`, `promotion_holds_a_job_whose_workers_have_all_died_in_a_reboot`.
`worker_that_opens_before_its_machine_is_reported_again_gets_no_standby` now reports a crash instead of a kill, to get its restart in place.
