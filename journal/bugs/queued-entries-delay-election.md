# The entries of a leader that has stepped down delay the election

**Found by** a model that read the logs of [a run at the full rate](../full-rate.md).

**How it showed.** A congested server was evicted, and its leader of a hot shard stepped down. The shard had no leader for about 3 s, and the whole cluster fell to 3,000 calls/s.

**Cause.** The step-down told the followers nothing. Its entries were still queued on the slow link, and each that arrived restarted their election timeout. That was so since [the step-down](slow-leader-keeps-its-shards.md) of 0.11.0,
whose test had entries that each took longer than that timeout. The cause is inferred for that run, and was reproduced in the simulation of the replication.

**Fix.** The leader asks the voter with the longest log to campaign at once, on the connection of the heartbeats. The new term ends the effect of the old entries. In the test the shard has a leader after 12 to 18 ms, instead of 0.6 to 5.7 s.

**Wrong guess.** The first test capped the links into the followers, so their own messages were slow too, and the fix seemed to gain nothing.

**Cost.** If the other follower has a longer log by then, that campaign fails, and an ordinary election follows.

**Test.** `queued_entries_of_a_leader_that_has_stepped_down_delay_no_election`.
