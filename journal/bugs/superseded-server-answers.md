# A superseded server confirmed reads and kept its clients

**Found by** two models that tested replication, and did not write it.

**How it showed.** The data directory of a server hung, as on NFS, and a successor took it over. The old process answered
`try_read` with "no match" for a tuple that had been acknowledged, with one replica and with three. In another test its
clients and peers stayed connected to it, and calls blocked for over 60 s.

**Cause.** The fence was checked only after disk jobs, and a confirmed read needs none. So one store was in two quorums.
The old process also answered every probe, so nobody looked up the address of its successor.

**Fix.**

- The leader, and each follower that answers the heartbeat of a read, waits for a check of its fence that began after the
  request. If that passes, no successor had opened the log when the request arrived. No clock is involved.
- A server checks the fence of its data directory every second. While a check has lasted 5 s it blocks its event loops,
  and is then a paused process to everybody else.
- A server kept its connection to a paused predecessor if it had the lower store id, and only read from that of the
  successor. Now the rule of the lower id applies only to dials within 2 s of each other.

**Rejected.** A check only for sole voters: a superseded follower is as bad. A lease of 5 s: a takeover is immediate if the
lock is lost, and no safety promise may rest on a clock. An exit or a reopening after a stall: one stall of a shared file
system would cost every server a recovery.

**A wrong first version** held the whole heartbeat response for the check. With slow checks the leader then lost its
quorum, which `leader_stays_while_all_disks_are_equally_slow` showed. A follower whose check is pending now also sends a
response that confirms no read.

**Cost.** A round of confirmed reads has a handoff to a thread and two system calls on each replica; on NFS, a round trip.
This was not measured. A leader whose directory hangs answers no read until it is replaced. Each log has one more thread,
and the server two.

**Tests.** The four `superseded_*` tests in `tests/cluster/copies.rs`, `event_loop_is_blocked_until_a_stalled_check_ends`, and
`successor_of_one_frozen_server_forms_a_majority_with_a_peer`.
