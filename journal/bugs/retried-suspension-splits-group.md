# The retry of a cooperative stop splits a group

**Found by** a model that tested the native clients, and did not write them.

**How it shows.** `job suspend --timeout 5s` stopped rank 1 while it saved its state. The job was resumed, and suspended again 3 s later. That waited for its whole
timeout, and `job branch` was refused. No tuple is lost, and a later retry works.

**Cause.** Rank 1 replays the request of the first suspension, and calls `suspend` during the second. `stop_suspended_process` takes that for its answer to the second,
and does not restart it. Rank 0 has gone on, and waits for it in the next `allreduce`.

| Considered, and not built | Why not |
|---|---|
| Restart a worker whose `suspend` follows no new call | If the first timeout falls within the `allreduce`, some members make new calls and others do not. They stop together today, and this would split them. |
| Restart one that has called `suspend` less often than a running member | The counts of independent groups and of spawned children differ anyway. |
| Restart the stopped members when all others are blocked | A worker may be blocked for good, as on an empty queue. The timeout would then kill restarted members that had stopped cleanly. |
| Mark the workers that a timeout has cut off, and restart each at its next `suspend` | An independent worker would be restarted after a clean stop, and the mark needs a stored field. |

**Fix.** The third option, limited to the stopped workers that share a formed or elastic group with a blocked one, and to once in a suspension. That stop cannot be clean
otherwise, so a needless restart loses nothing. Workers that agree on their step through plain tuples still need another retry.

**Tests.** `stopped_worker_is_started_once_more_if_a_member_of_its_group_is_blocked`, and the probe `test_retried_suspension_stops_a_group_in_one_step`.
