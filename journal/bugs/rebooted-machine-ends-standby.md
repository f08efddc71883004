# A machine that returns without its worker ends the standby

**Found by** the model that fixed [the promotion of a standby without calls](standby-without-calls-never-promoted.md), as a limit of that.

**How it showed.** A machine was killed, and returned after 20 s, within a replay of 25 s. The standby was killed, a third worker began
the replay again, and the recovery took 45 s instead of 26 s. No survivor is affected.

**Cause.** A standby ends as soon as the machine of its original is heard, since the original may be alive. The report that it is dead
arrives later, and restarts the process in place.

**Open, and not attempted.** A fix must keep the standby until the agent has reported its exits, and then hand the assignment to it. That
promotes a worker before the end of its replay, which the hold and the count of failures do not expect.

**Test.** [`rebooted_machine_ends_standby.py`](../../tools/known_issues/rebooted_machine_ends_standby.py), expected to fail.
