# Replication reconnected to a dead server ten times a second

**Found by** a model that reviewed the design of 0.9.0 by reading. The [fix for clients](connection-attempts-do-not-back-off.md) had left it as it was.

**How it showed.** A server sent about 72 SYNs in 3 s to a killed peer, for as long as that stayed down.

**Cause.** A failed link was retried after one heartbeat interval, whether an established connection or an attempt had failed.

**Fix.** Each link has the backoff of clients, which grows with each failed attempt, and is reset when an established connection fails. The same case now has about 18 SYNs.

**Cost.** A peer that returns is dialed up to 1 s later, unless it dials first. The effect on elections was not measured.

**Test.** `test_replication_backs_off_from_a_server_that_refuses_connections`.
