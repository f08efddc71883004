# The crash of an agent restarted a worker that had not yet opened its process

**Found by** a model that looked for survivors that restart, and did not write the agent.

**How it showed.** A worker prepared its input for 30 s before `open`. Only its agent was killed, for 15 s, and the
process was started again on another machine.

**Cause.** Only an open handle renews a lease, so until then a dead agent looked like a dead machine.

**Fix.** The shim outlives the agent, and notices that its parent has changed. It then renews the lease of the
assignment once a second, while no agent listens on the socket of the machine. The leader counts those renewals only
until the open. Afterwards they would keep a stopped worker, or one that is cut off, from being replaced.

The shim does not wait for a sign from the next agent through its FIFO, because the shims of earlier releases take any
unknown byte for a request to terminate.

**Cost.** Each shim wakes once a second. One whose agent has died keeps a further thread. An agent that is *paused*
for the lease still loses its unopened workers, since its socket looks alive.

[A later fix](dead-agent-restarts-closed-worker.md) covers a paused agent, and a worker that has closed its handle.

**Test.** `worker_that_has_not_opened_its_process_outlives_its_agent`.
