# Puts took the room of the checkpoint that would have freed the disk

**Found by** CI, where `consumer_with_large_checkpoints_drains_the_backlog_of_many_producers` deadlocked for 120 s. A model that
tested limits, and did not write the code, made it repeat with a faster consumer and a checkpoint of 22 MiB (5 of 5).

**Symptom.** No fault, no live tuple, 202 of 256 MiB pinned by one consumer, and its flush never admitted.

**Causes.**

1. An overdue put that a take awaited was admitted up to `Depleted`, through the checkpoint reserve. Each byte that a commit freed
   went to such a put before the consumer had its next checkpoint.
2. A first flush was admitted if it left room for the second, counting every trimmed byte as free. The cleaner keeps up to 1/21.

**Fix.** The control leader has one budget (`control/flush/budget.rs`). Its *floor* is the largest checkpoint plus the garbage allowance.
An overdue put needs a permit, and permits and growing flushes must leave the floor. Permits get a third of the room above the floor
in 3 s, which is the time after a commit in which a woken consumer is not yet told to checkpoint. A first flush of a new length
counts only the room that puts cannot take, until the servers report their reserve for it.

A floor alone restores the deadlock that overdue puts exist for: a blocked process can free its tuples only after a put has woken it.
So if the floor has stopped all overdue puts for 10 s and no flush has used it, they get 1/16 of it every 3 s. That is a choice between a
certain deadlock and a possible one. A program that is woken and does not checkpoint can still use the floor up.

A put or a blocked checkpoint that exceeds the quotas now fails with its size and the quota. The error needs `--disk-quota`: without
one, the capacity falls whenever another program fills the disk, and that must not kill workers. A checkpoint that could fit, and does
not now, waits with a message that has both figures.

**Failed attempt.** To make the garbage allowance unnecessary, the cleaner allowed only 1/100 from `Exhausted` on. The draining tests
passed, but a storage test copied 23.8 MB while it stored 14.2 MB, and then never left `Critical`. The cleaner saw no candidate at all
there. I guessed that the scrub pinned every repacked file at each tick, and let its completion start a pass; the test then ended at
`Depleted`. Both changes were removed, and that stall is not explained.

**Small checkpoints.** With that fix, `first_small_checkpoints_wait_at_the_disk_quota_while_polls_continue` failed 4 of 21 runs at a load of 200 to 400. After 500 to 900
first checkpoints, four or five chunk shards did not commit for 15 s. Those checkpoints were admitted right up to `Depleted`, so they now leave the garbage allowance too.
The server logs were not kept. My guess is that the first depleted server was bypassed and then had no room to catch up; that is not verified. The test then passed
30 of 30 runs, but at a load of 50 to 100. The test that CI had refused passed 151 of 151.

With 150 ms added to each sync, that test still fails at `Exhausted`, with no bypass in the logs, so that guess was wrong or incomplete. Followers needed snapshots there,
since the log keeps no tail at that level, and its segments are smaller than one checkpoint. The segments [were the cause](full-disk-loses-group-commit.md).

**A second failure in CI,** at a load of up to 530, was no deadlock. With 200 ms added to each sync, `status` showed a steady drain that took 110 s and ended at
`Normal` with no live tuple, and the consumer waiting. In CI, 20 producers had reached their deadline of 120 s, and the consumer then waited for their items.
That deadline bounded the time of some hundred serial commits. The producers of these tests now have none; the consumer's timeout for each item is unchanged.

**Cost.** An overdue put needs the control shard, and one more round trip. Wire types changed, and no stored format. Throughput at a full
quota was not compared.

**Still open.** A first checkpoint that is larger than the room that producers leave cannot be foreseen. With one consumer and a quota it
ends in the error; with several, or without a quota, in the wait with its figures. Refused puts are still repeated in no order, so one of
hundreds of producers can wait for minutes. A take that only polls [now counts as demand](poll-is-no-demand.md).

**Tests.** `control::flush::tests` (floor, garbage, first flush), the draining tests, and the simulator class `Limits`.

A model that did not write the change checked the removal of that deadline. It now applies only to the producers of the pipelines, the other tests keep
theirs, and the wait for the producers' end is bounded.
