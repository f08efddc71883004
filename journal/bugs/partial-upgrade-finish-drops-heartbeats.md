# A partial `upgrade finish` made every server count as down

**Found by** a tester of the ages of lease renewals, which had introduced it. Servers with several drives had it since 0.11.0.

**How it showed.** `upgrade finish` reached all servers but the control leader. The others then counted as down, and the renewals of their workers were lost.

**Cause.** A server chose the variant of its heartbeat by its own active version, and did not handle `Unsupported`. The leader learns of a higher version only in a handshake.

**Fix.** A refused heartbeat is repeated at once as a plain one, with the same renewals. A refused `FenceFrom` already was.

**Test.** `heartbeat_that_the_control_leader_does_not_support_is_repeated_as_a_plain_one`.

**Cost.** A copy of each such heartbeat. Until the leader has the version, each is sent twice.
