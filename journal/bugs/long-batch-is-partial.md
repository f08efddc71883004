# Others saw a part of a batch of over 4,096 tuples

**Found by** a model that tested the core, and did not write it.

**How it showed.** `read_all` returned 4,096 of the 8,192 tuples of one `put_many` with one key.

**Cause.** A call has at most 4,096 tuples, and each call of a longer batch published its own.

**Fix.** The client sends every part for a shard but the last as `Stage`. The shard retains the payloads and keeps the keys, and the next put of that process adds them
before its own tuples. The steps, their sequence numbers and their hashes are those of 0.3.0, so old logs replay, even one that ends within such a batch.
A tuple gets its id when it is published, so it is younger than every put that completed before. Its payload keeps the id of its staging, which a table of ranges records.

| Rejected | Why |
|---|---|
| Refuse such a batch | The manual never limited it, and programs load their input with it. |
| One larger entry | A frame has at most 32 MiB, so the limit only moves, and the hashes of old logs change. |
| Block the queue until the last part | A producer that crashes then stops all its consumers. |
| Keep the ids of the staging | A read could return a tuple as the oldest, and later an older one. |

**Admission took three attempts.** Staged tuples cannot be taken, so partial batches can fill a server.

1. Each part was admitted if the rest of its batch fitted, as chunks are. Eight producers deadlocked at once on 16 MiB: the check does not see the parts in flight,
   and batches that advance together all reach the point at which one more part each is too much.
2. A batch started only beside the rest of the unfinished ones, and memory went to the lowest process id. That settled memory. The disk is shared between engines, and
   eight batches of 58 MB were all partial in a quota of 256 MiB until the control leader's escape from deadlocks freed one.
3. A batch that needs over 1/32 of the room on the disk also gets one permit for all its steps. The same eight drained in 10 s.

**Cost.** Tuple format 5. The last part is one command, which stalls its engine on every replica: the slowest other put on that shard took 0.13 s at 100,000 tuples,
0.53 s at a million and 3.7 s at 5 million (one run, dev profile, load 30). A batch [must fit whole](batch-exceeds-free-space.md), where consumers could take its first parts before.
`status` does not show staged tuples, and each increment of a snapshot repeats their keys.

**Still open.** Spaces from before 0.3.0 split as their release did: there a batch interleaves its shards, so no shard could be admitted alone.
A permit assumes an even spread, so on a cluster of many servers two batches that each need most of one server's free disk can still block each other, until that gets room.

**Tests.** The scenarios of `batches.rs`, the model of the tuple shard, `concurrent_long_batches_drain_through_the_memory_limit` and `concurrent_long_batches_drain_through_the_disk_quota`.
