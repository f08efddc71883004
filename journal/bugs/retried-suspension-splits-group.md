# The retry of a cooperative stop splits a group

**Open. Found by** a model that tested the native clients, and did not write them.

**How it shows.** `job suspend --timeout 5s` stopped rank 1 while it saved its state. The job was resumed, and suspended again 3 s later. That waited for its whole
timeout, and `job branch` was refused. No tuple is lost, and a later retry works.

**Cause.** Rank 1 replays the request of the first suspension, and calls `suspend` during the second. `stop_suspended_process` takes that for its answer to the second,
and does not restart it. Rank 0 has gone on, and waits for it in the next `allreduce`.

| Considered, and not built | Why |
|---|---|
| Restart a worker whose `suspend` follows no new call | If the first timeout falls within the `allreduce`, some members make new calls and others do not. They stop together today, and this would split them. |
| Restart one that has called `suspend` less often than a running member | The counts of independent groups and of spawned children differ anyway. |
| Restart the stopped members when all others are blocked | A worker may be blocked for good, as on an empty queue. The timeout would then kill restarted members that had stopped cleanly. |

**Test.** `tools/known_issues/retried_suspension_splits_group.py`, which is expected to fail.
