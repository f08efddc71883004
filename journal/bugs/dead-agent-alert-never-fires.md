# The alert for a dead machine never fired

**Found by** a model that tested the deployment files, and did not write them.

**How it showed.** An agent was dead for 19 minutes. It was exported as down in 15 samples, and `TuplelogAgentsUnusable`
never fired.

**Cause.** The rule waited for 15 minutes, and the cluster forgets a dead agent after 15 minutes. A quarantine ends even
sooner.

**Fix.** The rule compares the working agents of each rack with the most that it had in 7 days, so it fires until the
machine returns or is replaced. `tuplelog metrics` counts a machine once even if it has returned under a new id, which
would raise that maximum. A second rule fires for repeated quarantines.

**Rejected.** A shorter `for`: the alert would end by itself while the machine is dead. `max_over_time` of the dead
agents: it would go on after a reboot.

**Cost.** Machines that are removed on purpose alert for 7 days, and dead ones for no longer.

**Tests.** `deploy/tests/alert_cases.yml`, and `machine_counts_once_whatever_the_number_of_its_lost_agents` in
`tuplelog-cli`.
