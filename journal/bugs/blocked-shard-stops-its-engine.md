# One shard that cannot commit stops all shards of its log

**Found by** a model that reviewed the design of 0.9.0 by reading, and did not write it.

**How it showed.** In a test of the replication crate: a shard whose quorum needs a very slow follower keeps its leader and accepts proposals, until the engine is saturated and reads no request for any shard.

**Cause.** `is_saturated` summed the unapplied bytes of all shards. The flush chunks of such a shard also held the window of the engine.

**Fix.** The proposals of a *blocked* shard (`replica/blocking.rs`) count toward neither limit. Above 16 MiB of them it answers `Overloaded`, also to the small read with which a client asks whether to repeat its upload.
The fence of a tuple shard passes the request budget when that is used up.

**Not chosen.** The review proposed to refuse above 16 MiB, or after any stall of 1 s. On links that are all slow, every shard is in that state, and each refusal would waste an upload. So a shard is blocked only
if its follower copies a snapshot, or is far behind while those on other servers keep up. The other shards still pause for up to 5 s until that is known.

**Two queues that dropped silently.** A full replication queue now fails its connection, which the engine learns. A relay without capacity answers `Overloaded`, instead of letting the call time out.

**Tests.** `shard_that_cannot_commit_saturates_no_host` and `host_whose_followers_are_all_slow_applies_back_pressure_and_refuses_nothing`.
