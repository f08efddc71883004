# A new replica on a slow server was never replaced

**Found by** a model that tested the replacement of lagging replicas, and did not write it. Release 0.9.0 has it too.

**How it shows.** A repair, a drain or the move of a lagging replica picks a server whose link is below the write rate of the shard. The move never ends, although another server is idle.

**Cause.** The planner ignored the lag of a joining member while the member that it replaces was still listed.

**Fix.** Such a member is exchanged for one on a server that is not evicted, if one can take it. It is removed before that choice, because with three racks the new target is in its rack. Without a target it stays.
A catch-up also counts as lag once an evicted server has copied nothing for 30 s.

**Regression of the first fix.** With two equally slow targets, a repair changed its target 3 to 5 times and took 183 s or more instead of 130 s: the idle one was no longer evicted after its penalty.
The control leader now records each slow target until the shard has no learner, and the move does not return to one. That repair took 143 s in one run. So it stays on the last target even if an earlier one has recovered; `node drain` moves it.

**Rejected by reasoning.** Moving only a copy that has exceeded twice its size: a shard that grows faster than the link never does.
The 30 s timeout for every server: a healthy one may wait as long for its leaders in a large repair, and would lose what it has copied.

**Tests.** `copy_without_progress_counts_as_lag_only_on_an_evicted_server`, `replacement_that_stays_behind_yields_only_to_a_server_that_is_not_evicted`, `replacement_that_stays_behind_does_not_return_to_a_slow_target`,
`slow_target_is_recorded_until_its_shard_has_no_learner` and `test_new_replica_that_stays_behind_is_replaced`.
