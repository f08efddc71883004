# A paused server hid the new addresses of the others

**Found by** a model that tested the fixes for restored servers, and did not write them.

**How it showed.** One of four servers is paused. The other three restart on new ports, with a rendezvous directory, while a program opens. That open still
blocked at its deadline of 25 s, although a new client was served. If the fourth server is killed instead, the open takes 2.8 s.

**Cause.** The stopped servers had removed their entries, so the client knew only the paused one, whose kernel accepts connections. A client looked for other servers after
a failed connection, or when an open one was silent. A handshake fails only after 15 s, and the router learned the result after the second one.

**Fix.** A handshake has the same timer as a silent connection. After 3 s the client looks for servers again, if it is connecting to all that it knows. Without that condition,
every slow handshake at the start of a large job would cause further ones.

**Cost.** A client that waits for all servers resolves the addresses after 3, 6 and 12 s.

**Test.** `client_finds_a_new_server_during_its_handshake_with_a_paused_one`.
