# Refused clients evicted a server that did not refuse them

**Found by** the test suite, once, at a load of about 150: `connections_past_the_descriptor_limit_are_refused_with_the_cause`.

**How it showed.** After 260 clients had exceeded the descriptor limit, the status said "server-1 is evicted as a leader: connections to it
failed". That run left no server logs. With 6 to 8 copies of the test on each core, and a log of every decision, 3 of 40 clusters blamed a server.

**Cause.** The failed links to a server were ignored only for 3 s after a refusal by that same server. In all three cases another server was
refusing, while the blamed one had refused nothing for 5 s or more. The only bad link came from the clients, mostly from a single one. In the case
that was traced, the process of the clients lacked processor time, and its connections failed with "Broken pipe" about 10 s after the server had
accepted the first ones, which is the handshake timeout. Refused clients repeat their handshakes, and a client does not report that it is saturated.

**Fix.** While any server refuses connections, the link reports of clients that are not workers are no evidence. Those of servers, agents and
workers still count.

With the fix, 0 of 24 such clusters blamed a server. All these runs were stopped after 100 s, before the test had ended.

**Failed attempt.** The first guess was that a server stops accepting at its limit, and so counts no refusal. With every accept above the limit for clients
counted as a refusal, 2 of 24 clusters still blamed a server (they are among the 3 above), so that change was dropped.

**Cost.** While a server refuses connections, a server that only such clients cannot reach keeps its leaderships.

**A starved client, while no server refuses.** One run had 2 s of the necessary 3 s before the first refusal. A client that is not a worker now restarts
its probes whenever its timer is late by a whole interval. A worker does not, because only its reports get it replaced. The test is
`starved_client_reports_a_link_only_after_it_has_run_for_a_window`.

**The test itself** demanded that each of hundreds of concurrent threads be admitted or learn the limit within one deadline. A starved thread may complete
no handshake in that time. Such a thread now tries again, and a single further client must get the cause in its first error.

**Tests.** `clients_evict_no_server_while_another_server_refuses_connections` fails without the fix.
`agents_evict_a_server_while_another_server_refuses_connections` is the opposite case.
