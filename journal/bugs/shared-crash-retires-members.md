# A crash of all members retired them down to `min_count`

**Found by** the model that wrote elastic groups, as a limit of them.

**How it showed.** A mistake that crashed every member retired them one by one, for good, before the job failed.

**Cause.** A member counted toward `min_count` until its own retirement.

**Fix.** A member does not count while it has crashed without progress, on two agents or three times, and last with the same exit code or signal. The job then fails at the first
member instead of the last, and can be resumed with all.

**Limit.** While `min_count` members have yet to repeat the crash, as when they reach it later, the others look like single blow-ups, and are retired.

**Tests.** `crash_that_would_leave_fewer_than_min_count_members_retires_nobody`, and for the limit `test_shared_crash_retires_nobody_beside_a_slow_member`, which is expected to fail.

**A regression of that fix,** found by a model that tested it. Only a durable checkpoint clears the counts of a running member, so after a shared outage one later crash failed the job beside healthy members. A member that has recovered
now counts as crashing only if the events show an exit of it since the failures of the other began. `test_failing_member_is_retired_after_an_earlier_shared_outage` shows it.
