# Failed connections raised the timeout of a fetch to 30 s, and a live worker was replaced

**Found by** seed 12000785 of the simulator, at 131d0fab.

**How it showed.** A worker was cut off from the only server for 3 s, and that server lost its power 3 s later. Twelve seconds after that the worker was replaced, although its link worked.

**Cause.** A trace of its messages shows one fetch of a chunk that had no answer from second 36.9 to 55.

1. Each failure of the interactive connection moves the fetches on the bulk connection of that server. The router counted each such move as a timeout of the fetch, and doubled
   its next one. The late failures of the short outage raised it from 4 s to the limit of 30 s.
2. The last copy was lost with the server. Its queries were answered after the reboot, so only that timeout would have repeated it.
3. One of the late failures followed the echo of a probe, as [under a policer](../seed-campaigns.md#a-machine-behind-a-policer). So the link was reported as overdue for 16 s.

A call that is stalled for the lease on a blamed machine moves its worker. The lost datagrams of the seed played no part.

It was not shown on real servers. There a reboot also resets the interactive connection, which repeats the fetch; the simulator omits that reset. A replica whose disk hangs loses a fetch in the same way.

**Fix.** A fetch that the failure of the other connection moves counts that as a failure, and keeps its timeout.

**Not changed.** A fetch that is moved because another request or a query has timed out still doubles its timeout, which damps the repetitions in an overload. A short outage can still
get a machine blamed by the third step, which alone moves no worker.

**Test.** `failures_of_the_other_connection_do_not_raise_the_timeout_of_a_fetch`, which fails without the fix. The seed passes with it, but its later faults then differ.

**Cost.** None was measured. After such a failure, a slow fetch without any progress is repeated after 4 s instead of 8 s or more.
