# A catch-up waits for a source that has died

**Found by** a model that read the logs of [a run at the full rate](../full-rate.md).

**How it showed.** A slow server was catching up when a rack failed, so some shards needed it for their quorum. Its link then carried nothing for 5 s, and calls of survivors took up to 9 s.

**Cause.** The timeout of a request for payloads follows the response time, and is 4 s on a slow link. The leader soon stopped listing the dead source, but the requests there moved only when they were due.
Meanwhile the other replicas of the server had paused in favour of that one. The cause is inferred for that run, and was reproduced in the simulation of the replication.

**Fix.** A request at a replica that is neither the leader nor a listed source is due within 500 ms. In the test, the link is idle for at most 1.1 s, which includes an election, instead of 5.8 s.

**Wrong guesses.** The first test killed the source early in a long copy, where the other source keeps the link busy. The first fix took the requests at a source that had become the leader for lost, and copied 22% more bytes.

**Cost.** A source that stops being current while its piece is in transit can cause one duplicate of that piece. In 5 of the 26 cases of the test, the link carried one piece more.

**Test.** `catch_up_does_not_wait_for_a_source_that_has_died`.
