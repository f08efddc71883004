# An evicted leader with a slow uplink keeps its shards

**Found by** a model that tested the core under load, and did not write it. The lanes of 0.10.0 caused it.

**How it showed.** The uplink of one server dropped to 10 Mbit/s under puts of 4 MB. The server was evicted, but puts and every recovery stood for the whole fault of 90 s. 0.9.0 took 1 to 6 s.

**Cause.** An evicted leader only transferred its leadership, which needs a successor with its whole log. That log was queued on the slow link. In 0.9.0 the heartbeats were queued too, so the followers elected another leader.

**Fix.** An evicted leader steps down if no quorum has had its entries within 1 s, and the voters that are not evicted form a quorum. Clients repeat what it had not committed.
Without the eviction, late entries are no evidence: in a burst, all leaders have them.

**Tests.** `test_shards_leave_a_leader_with_a_slow_uplink`, and `evicted_leader_with_late_entries_steps_down_only_if_the_others_can_replace_it`.
