# A burst of large puts leaves every chunk shard without a leader

**Found by** a model that tested the limits of 0.9.0, and did not write it.

**How it showed.** 96 processes each put one tuple of 4 MB on links of 1 Gbit/s, which carry that in 4 s. All 18 chunk shards lost their leaders within 6 s. The puts took
73 to 181 s, the servers received 22 to 56 times the necessary bytes, and a process that crashed meanwhile resumed only with the last put.

**Cause.** Heartbeats and votes waited behind entries of 4 MB, so no leader kept its quorum and no election completed. A follower that was silent for 600 ms got its entries again.
A client learned `NotLeader` only after its upload, and repeated that within 250 ms, which kept the links full.

**Fix.** Lanes, a window in bytes with empty probes, and a small read before a refused upload is repeated. [Slow is not dead](../slow-is-not-dead.md) has the effect of each, and what failed.
The burst takes 5 s with 1.0 times the bytes, and no leadership ends.

**Cost.** Each pair of tuple engines has one more connection. A leader whose large packets are lost is replaced later: a `put_many` beside one took 6.9 s instead of 5.1 s (one run each).

**Tests.** `test_burst_of_puts_is_sent_once_and_keeps_the_leaders` on real processes, `burst_keeps_its_leader_and_crosses_each_capped_link_once_within_the_window`,
`no_heartbeat_or_vote_shares_a_lane_with_the_entries_of_a_data_shard` and `refused_upload_is_repeated_only_after_a_leader_has_answered`.
