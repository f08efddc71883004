# An evicted leader keeps its shard after a failed transfer

**Found by** a model that read the logs of [a run at the full rate](../full-rate.md).

**How it showed.** The link of one of 60 servers [queued for 0.5 to 1.2 s](../congested-servers.md). One of its shards stayed there for over 4 s after its eviction.

**Cause.** A transfer of the leadership needs one and a half round trips within 600 ms, and a failed one was repeated only after 5 s. An evicted leader [stepped down](slow-leader-keeps-its-shards.md) only if its entries took over 1 s.
That is inferred for the run. The test reproduces it from a delay of 800 ms on.

**Fix.** An evicted leader also steps down once a transfer has failed, if the voters that are not evicted form a quorum.

**Cost.** The shard needs an election, which [the queued entries delayed](queued-entries-delay-election.md) until that was fixed too.

**Test.** `evicted_leader_behind_a_queue_is_replaced_within_2_seconds`.
