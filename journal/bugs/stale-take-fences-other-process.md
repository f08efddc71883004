# A client that outlived a restore fenced another process

**Found by** a model that tested the withdrawal of takes, and did not write it. It showed in 5 of 5 runs, and in 1 of 2 with 0.4.0.

**How it showed.** A `tuplelog tuple take` waited while all servers were restored from a backup. It noticed the restore and failed. An unrelated
process, which had got the same id since, was then fenced at its next put.

**Cause.** A failed session withdraws its take by revoking its incarnation. `is_write` in `rollback.rs` omitted `Revoke`, so that was sent after a
detected restore, and on a connection that no check had verified.

**The same mistake elsewhere.** The model that fixed it compared `is_write` with all requests of a session. It also omitted `Fence` and `JoinGroup`.
A successor whose open waited for a lost shard through a restore fenced the new process with its id, in 3 of 3 runs on real servers.

**Fix.** All three wait for the check. A failed session used to ignore its replies, and now runs a new check for its revocations. If that fails, it drops them.

**Cost.** The fences of a recovery wait for one more round trip. A revocation on a new connection waits as any write does. Until then its take gets no tuple
from a new leader, and the old leader withdraws it when it sees the connection close. No format changes.

**Tests.** `take_that_detects_a_restore_is_not_revoked`, `interrupted_take_is_not_revoked_on_restored_servers`,
`fences_of_a_successor_are_repeated_only_if_the_servers_still_have_its_open` and `join_of_a_group_is_not_sent_to_restored_servers` failed before.
`take_is_revoked_after_a_restart_that_lost_nothing` and `take_is_revoked_on_a_new_leader_although_the_old_one_is_silent` limit the cost.
The take and the successor each passed 3 of 3 runs on real servers afterwards. In two of the latter, the open had waited for the control shard instead.

**A further omission** was found by a model that read the fix: the report of a frontier, which changes the lineage of the process with that id and incarnation.
It waits for the check too; see `frontier_is_not_reported_to_restored_servers`. The reports that a process is live, waits or is cooperative do not, because the check
would then count toward the deadline of a program that is in no call. They can still reach another process with the same id and incarnation, which was not reproduced.
