# Connection attempts do not back off

**Found by** a model that reviewed the design of 0.9.0 by reading, after a [saturated machine](../overload.md#1000-servers) had stayed so through its own attempts.

**Cause.** A timeout reset the backoff, and each attempt opened up to five sockets. Both shorten the delay after an outage, but a saturated machine has only timeouts.

**Fix.** From the second timeout on, a client backs off and opens one socket, if any server has answered it during the attempt. A machine that hears nobody is in an outage, and keeps the old pace.
The run of 1,000 servers was not repeated.

**Left as it is.** Replication got [its backoff](replication-does-not-back-off.md) later. The listener still evicts a handshake by its age: on a saturated machine
an honest peer is silent for 500 ms too, so its last byte would tell nothing.

**Cost.** A link to one server that returns after over 4 s is noticed up to 2 s later.

**Test.** `test_connection_attempts_back_off_while_other_servers_answer`.
