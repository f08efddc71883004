# Control leaders that each last under 2 s end no lease

**Found by** the developers, as the limit of [the inherited leases](leader-changes-restart-leases.md).

**How it shows.** With a new leader every 1.5 s, the processes of a dead machine have not moved after 60 s. It was shown with the service alone.

**Cause.** A leader listens for a fifth of the lease itself before it ends one. It also tells the servers of a silence only once that has lasted for a tenth.

**Open.** No fix was built. These were considered:

| Design | Why not |
|---|---|
| No listening | It expires a machine that has returned during the election. |
| No listening once the inherited usage is two leases | An expired process that waits for a slot, or a lost agent, reaches that usage under one long term, so those need their own accounts. Terms under 1 s still pass on nothing. |
| Passing on every silence | After each election, the heartbeat replies would list all agents and workers that the leader has not yet heard. |

None gives a bound for every sequence of leaders: a term that ends before it has received and answered a heartbeat observes nothing. Counting the time
between terms would give one, but then an outage of the servers would expire live machines.

**Test.** `leaders_that_each_last_under_2_s_end_a_lease`, expected to fail.
