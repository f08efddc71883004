# A worker that succeeded while its agent was down ran again

**Found by** a model that tested recoveries, and did not write them.

**How it showed.** An agent was killed for 25 s, and its worker exited with 0 in second 10. The lease expired, and the command ran a second time.

**Cause.** Only an agent reported an exit, and the heartbeats of the shim ended with it.

**Fix.** The shim reports exit code 0 once its agent is overdue. It uses the cluster file of the agent, and the start count in the data directory as its epoch, because
another agent may have adopted it since. A copy of that directory with a higher count still fences it.

A model that tested the fix found that a shim started no heartbeats while it waited for an output filter, so a slow one outlasted the lease. The shim now watches its agent during that wait and
during the last sync, which therefore has a thread.

**Rejected.**

- Heartbeats until the agent returns. The job would never finish without that agent.
- A report by every shim, or a wait for the next tick of the agent. Each would cost every exit a connection or up to 200 ms.

**What remains.** A worker runs again if it exits in the 400 ms before the watchdog of a paused agent expires, or if the agent dies between the exit and its report. A gang still needs its agents.
A report by the shim of its first machine would not suffice: the exit ends the renewals of every shim, so the lease of a dead agent could end the gang before the other machines have synced
and reported. And a further machine learns of the exit only from its agent. `test_gang_that_succeeds_while_an_agent_is_down_runs_once` is expected to fail.

**Tests.** `test_worker_that_succeeds_while_its_agent_is_down_runs_once`, `test_success_keeps_its_lease_while_a_filter_writes_and_the_agent_dies`.
