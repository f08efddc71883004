# Control leaders that each last under 2 s end no lease

**Found by** the models that wrote the code, as the limit of [the inherited leases](leader-changes-restart-leases.md).

**How it shows.** With a new leader every 1.5 s, the processes of a dead machine have not moved after 60 s. It was shown with the service alone.

**Cause.** A leader listens for a fifth of the lease itself before it ends one. It also tells the servers of a silence only once that has lasted for a tenth.

**Fix.** The servers learn of a silence from 0.5 s on, also for a lost agent that still has processes. The usage of a lease grows beyond the lease only in terms shorter than half
of it, so a process that waits for a slot under a stable leader stays at one lease. A leader that inherits two leases listens for 0.5 s instead of 2 s.
That is long enough to hear a live agent, in case the inherited usage comes from a server that was cut off.

**Cost.** The replies to the servers list machines after 0.5 s of silence instead of 1 s. After two leases of short terms, a worker with a dead agent can be replaced if it returns during an election.

**What remains.** A term must last until a server has received a reply 0.5 s into it, which takes up to about 1 s. These designs were considered first:

| Design | Why not |
|---|---|
| No listening | It expires a machine that has returned during the election. |
| No listening once the inherited usage is two leases | An expired process that waits for a slot, or a lost agent, reaches that usage under one long term, so those need their own accounts. Terms under 1 s still pass on nothing. |
| Passing on every silence | After each election, the heartbeat replies would list all agents and workers that the leader has not yet heard. |

None gives a bound for every sequence of leaders: a term that ends before it has received and answered a heartbeat observes nothing. Counting the time
between terms would give one, but then an outage of the servers would expire live machines.

**Tests.** `leaders_that_each_last_under_2_s_end_a_lease`, `new_leader_listens_for_a_machine_whose_processes_have_long_waited_for_a_slot`.
`leaders_that_each_last_under_500_ms_end_a_lease` is expected to fail.
