# The take of a dead machine stood for up to 60 s

**Found by** a model that tested the core, and did not write it.

**How it showed.** 48 s after a blocked taker had lost power, it still swallowed a put. A server had restarted 26 s after the loss.

**Cause.** The promised 30 s were the keepalive time and the user timeout of TCP. The announcement of a new leader stopped the first and started the second.

**Fix.** An accepted connection is probed after 10 s, and ends after 14 s without an acknowledgement. Both in sequence are within 30 s.

A call that went through a relay had [another cause](relayed-take-outlives-client.md).

**Cost.** An idle connection carries a probe every 10 s instead of every 30 s. A client that is cut off for 14 s, or stopped that long with a full buffer, reconnects.

**Test.** `accepted_connection_outlasts_its_peer_by_at_most_30_seconds_whenever_it_sends` in `crates/tuplelog-transport/src/socket.rs`. It checks the
options of the socket, and not the kernel.
