# The death of an agent restarts a worker that has closed its handle

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** The agent was killed while its worker computed between `close` and `open`. After 10 s a second worker started
(3 of 3 runs). 0.2.0 does so too.

**Cause.** [The renewals of the shim](unopened-worker-of-dead-agent.md) counted only until the first `open`, so that they would not keep a
stopped worker. After a `close` the process stays open on the control shard, and no handle renews. A shim also renewed only after the death
of its agent, so the pause of an agent restarted every worker without a handle.

**Fix.** The renewals of a shim count for the whole assignment. The shim itself omits them while any of its descendants is stopped. It also
starts them when it finds its agent stopped, whether that is its parent or the listener on the socket of the machine.

**Cost.** Nothing signals the stop of a parent, so each shim reads one file in `/proc` every 3 s. With a lease under about 6 s that can be
too late. While its agent is down, a shim scans `/proc` once a second. [A hung agent and standbys](hung-agent-restarts-closed-worker.md)
needed a further fix.

**Tests.** `closed_worker_of_a_dead_agent_stays_while_its_shim_renews` and
`worker_without_a_handle_outlasts_the_pause_of_its_agent_until_it_stops_too`.
