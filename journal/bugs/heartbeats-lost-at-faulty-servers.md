# Dead and partitioned servers swallowed the heartbeats of a live worker

**Found by** the fault harness, in hour-long runs with standbys (seeds 117 and 311), and reproduced by models that
looked for survivors that restart, and did not write the supervision.

**How it showed.** Only an agent was dead. Its worker reached the servers, and was replaced all the same: by a standby
when three servers were dead or one was partitioned, and by the lease when 4 of 9 were partitioned, or 1 of 3 under a
lease of 3 s.

**Cause.** Each heartbeat and renewal went to one server, in turn, and neighbours in that order could all be faulty. A
server that could not reach the control leader acknowledged them anyway. Renewals came every 2 s whatever the lease.
And a promotion was never checked: it relied on the leader having ended the standby first, which a new leader, with no
evidence yet, had not.

**Fix.**

- A server answers `NotForwarded` while the control leader owes it an answer: after 250 ms for a heartbeat, and after
  a tenth of the lease for a renewal.
- A worker alternates its heartbeats between two servers that confirm them. It repeats an unconfirmed one to the control
  replicas and to the server that last completed one of its calls, and replaces the receiver.
- It renews five times per lease, and four times as often while its renewals are not forwarded.
- The leader answers a promotion with `Busy` unless it knows the machine of the original to be silent. Renewals and link
  reports count as well as heartbeats.

**Options rejected.** Refusing renewals with `Busy` would make 6,400 workers retry within milliseconds whenever the
control leader is slow. Sending every heartbeat to all control replicas multiplies their number by five at all times.
One fixed receiver loses over a second of heartbeats before it notices its own partition.

**Cost.** More messages while the control leader is slow or absent. A new leader promotes nothing before its first
complete liveness report. Neither was measured.

**Tests.** `dead_servers_never_lose_two_heartbeats_in_a_row`,
`heartbeat_that_a_server_cannot_forward_is_repeated_at_once`,
`server_that_the_control_leader_does_not_answer_confirms_no_heartbeat_or_renewal`,
`renewals_follow_the_lease_and_are_repeated_if_they_are_not_forwarded`,
`standby_is_promoted_only_while_the_leader_knows_its_original_to_be_silent`.
