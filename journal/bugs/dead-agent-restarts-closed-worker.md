# The death of an agent restarts a worker that has closed its handle

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** The agent was killed while its worker computed between `close` and `open`. After 10 s a second worker started
(3 of 3 runs). 0.2.0 does so too.

**Suspected cause.** The renewals of the shim count only while the process is starting. After a `close` it stays open, and no
handle renews.

**Open.** The manual calls a close without a finish a crash, but with a live agent that worker is not restarted.

**Test.** [`dead_agent_restarts_closed_worker.py`](../../tools/known_issues/dead_agent_restarts_closed_worker.py), expected to
fail.
