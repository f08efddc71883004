# The back-pressure of the servers counts as a broken link

**Found by** a model that tested the limits of 0.9.0, and did not write it.

**How it showed.** 32 workers each made one `put_many` of 64 MB, faster than the disks wrote. About 100 of their TCP connections timed out, their machine was blamed as unreachable,
and 23 to 28 live workers were killed and moved.

**Cause.** A server without request budget leaves a connection unread. Linux applies `TCP_USER_TIMEOUT`, here 5 s, to a closed window too, however promptly the peer answers the probes.
The probe of the link then waited on the next connection, behind the repeated call.

**Fix.** The server sends `PathNotice::BackPressure` every second while it leaves a connection unread. The client then suspends the timeout of TCP, does not repeat its requests for leaders, and does not report the stall.
Without a further notice for 5 s the timeout applies again, so a frozen server is noticed as before. No connection times out, and the calls complete in 41 s.

**Not chosen.** A longer timeout would delay every reconnection after a partition. On the bulk connection, a large call would be apart from the watches and the announcements of its shard,
and a small call can block a connection too.

**Cost.** A client of 0.9.0 gets no notice, and keeps the bug until it is upgraded.

**Tests.** `test_back_pressure_ends_no_connection_and_restarts_no_worker` and `request_for_a_leader_is_not_repeated_under_back_pressure`.
