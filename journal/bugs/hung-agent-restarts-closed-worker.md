# A hung agent, or a dead one with standbys, gets a closed worker replaced

**Found by** the model that fixed [the death of an agent](dead-agent-restarts-closed-worker.md), from reading the code.

**How it showed.** The log of an agent was a full pipe, so its event loop blocked in the next line. After the lease, a second copy of a
running `sleep` started. With `--standby`, a worker that had closed its handle got a standby after the death, the pause or the hang of its agent.

**Cause.** A shim took over only from an agent that had died or was in the state `T`. It looked every 3 s and sent no heartbeats, while a standby starts after 1 s.

**Fix.** A shim samples the voluntary context switches of the main thread of its agent, which sleeps between heartbeats. Without one for 400 ms, an agent hangs
if it is blocked, or has used 400 ms of processor time. A starved agent does not count: thousands of shims would then scan `/proc` on a saturated machine.
In a job with standbys the shim samples every 200 ms, and sends heartbeats while it renews.

| Design | Why not |
|---|---|
| The agent touches a file | The file system may be what hangs, and would block the shim too. |
| The shim asks on the socket of the machine | Another thread answers there. |
| The agent writes to the FIFO of each shim | A shim of an earlier release takes any byte for a signal. |
| The leader promotes at once only if the worker fell silent together with its agent | It misses a `close` just after the hang, and a new leader does not know the order. |

**Cost.** With standbys each shim reads two files in `/proc` five times a second, and otherwise every 3 s. Without standbys a hang is noticed after
3 to 6 s, which is too late for a lease under about 7 s. An agent whose loop still wakes but sends nothing is not noticed. `Assignment` has a new field on the wire.

**Tests.** `worker_without_a_handle_outlasts_an_agent_that_hangs`, `closed_worker_gets_a_standby_only_when_it_dies_whatever_its_agent_does`,
`closed_worker_of_a_dead_agent_gets_no_standby_while_its_shim_renews`.
