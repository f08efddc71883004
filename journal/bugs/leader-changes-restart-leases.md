# Changes of the control leader postponed a recovery without bound

**Found by** the models that wrote the code, which had documented it, and reproduced by a model that tested the recovery deadline.

**How it showed.** Each new control leader was paused after 6 s. The process of a dead machine resumed after 93 s, when
the pauses ended.

**Cause.** Silence was measured only within one term.

**Fix.** The replies to the heartbeats of the servers list the silent agents and their silent processes, with the part
of each lease that has passed. The servers repeat the list, and a new leader adopts the newest. It drops the entry of
anyone whom it hears, and listens for a fifth of the lease itself before it ends one. The time between terms does not
count, so an outage of the servers still expires nothing.

Logging the silences would have cost writes in every network fault. Letting each server measure them would have needed
the ages of all 6,400 workers from all servers after each election.

**Limit.** A leader that lasts less than about 1 s [ends none](short-terms-end-no-lease.md).

**Tests.** `changes_of_leader_do_not_postpone_a_lease_without_bound`,
`new_leader_listens_before_it_ends_an_inherited_lease`.
