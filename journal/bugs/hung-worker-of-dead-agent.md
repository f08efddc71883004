# A hung worker of a dead agent was never replaced

**Found by** a model that looked for processes that never resume, and did not write the supervision.

**How it showed.** An agent was killed, and later its worker hung. Neither `--progress-timeout` nor `process restart`
produced a successor, although other agents had free slots.

**Cause.** The timeout was suspended while the agent was silent, even if the worker itself reported its hang. A restart
stays on the same agent. The replaced worker then kept the lease alive, since its incarnation is current until a
successor opens.

**Fix.** A silent agent excuses only missing reports. The renewals of a replaced worker no longer count, so the lease
moves the process.

**Cost.** Such a replacement takes one lease longer than with a live agent.

**Tests.** `progress_timeout_fails_a_worker_that_reports_its_hang_although_its_agent_is_dead`,
`process_that_is_restarted_on_a_dead_agent_moves_although_its_old_worker_renews`.
