# A forwarded take outlived its client

**Found by** the model that wrote [withdrawal](../withdrawal.md), from the code.

**How it showed.** A client sent a take through a relay, and closed its connection. The waiter stayed, and would have been handed the next matching tuple, for a name
that nobody opens again. A client is exposed until it repeats the call to the leader itself, which is 0.4 to 8 s after it began.

**Cause.** A leader withdraws a waiter when the connection of its last request closes. That of a relay serves all its clients, and stays open.

**Fix.** The relay sends `WithdrawCall` for each unanswered call that may block, when its client disconnects and when it forgets the call after 5 s. The latter covers a
machine that lost power. The message follows the call on one connection, and has its request id. The leader ignores it if the process has sent another request since, so a
client that has moved to the direct path keeps its waiter. If a delayed copy misleads that check, the live caller is told to repeat the call, and keeps its position.

**Rejected.** A lease on forwarded waiters alone would leave seconds in which a killed client still takes a tuple. Not forwarding takes would undo most of the gain of relays.

**Cost.** One more message for each forwarded call that blocks for 5 s. The wire format has one more request.

**Tests.** `take_that_a_relay_has_forwarded_ends_with_the_connection_of_its_client` on real servers, `relay_withdraws_a_call_unless_its_process_has_sent_it_again` and
`forwarder_withdraws_a_blocked_call_when_its_client_disconnects_or_the_call_expires`.
