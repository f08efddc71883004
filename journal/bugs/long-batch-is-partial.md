# Others saw a part of a batch of over 4,096 tuples

**Found by** a model that tested the core, and did not write it.

**How it showed.** `read_all` returned 4,096 of the 8,192 tuples of one `put_many` with one key.

**Cause.** A call has at most 4,096 tuples, and each call of a longer batch published its own.

**Fix.** In a space of control format 5, more than 4,096 tuples for one shard are one call and one log entry, of up to 65,536 tuples and 4 MiB. A larger batch is
an invalid argument, before any effect. The long call has no chunks, so it is admitted or refused whole, and no partial batch can hold room. A collective still splits its messages,
which are taken one by one.

**Cost.** A program that puts more than that on one shard in one call, such as 8,193 tuples of 1 kB with one key, now fails and must split its batch. One test did so, and was changed.
Each long call is a round trip of its own. A space has one more stored flag.

**What remains.** A space of an earlier release splits as it did, because the split decides the sequence numbers and hashes of its logs.
`long_batch_for_one_shard_is_atomic_in_an_earlier_space` is expected to fail.

**An earlier fix was built, in 011ef90, and undone.** In it, the client sends every part for a shard but the last as `Stage`. The shard retains the payloads and keeps the keys, and the next put of that process adds them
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

It was atomic through 24 kills of the producer and 13 of servers. The last part is one command, which stalled its engine on every replica: the slowest other put on that shard took
0.13 s at 100,000 tuples, 0.53 s at a million and 3.7 s at 5 million (one run, dev profile, load 30).

**Why it was undone.** A model that tested it, and did not write it, found four regressions, each a wait without end.

| Trigger | Cause | Second attempt |
|---|---|---|
| A stage puts a long batch behind the backlog that it consumes | The batch had to fit below `Critical`, and a backlog grows to `Full`. | Admission by its claim drained the case of memory, and 37 MB of a 256 MiB quota. 55 MB deadlocked: 52 were left. |
| A producer is killed within its batch | The rest stayed reserved, and blocked the batches of an empty cluster. | A reservation that expires after 5 s passed. |
| That producer resumes after others have filled the memory | It staged up to `Exhausted`, and stopped the puts that drain. | None. The two above make it more likely. |
| The leader has a smaller disk than its followers | Admission used the leader's room, and a server is bypassed only once it is full. | None. |

The first has no fix. An atomic batch must be stored whole, and the source has refilled the disk before any server knows of it. So for a batch of unbounded length, atomicity and the promise
that a full cluster drains contradict each other. A partial batch is completed by its producer, while a deadlock needs an operator, so the old bug is the lesser one.
Hence the limit.

**Tests.** `long_batch_for_one_shard_is_atomic_and_is_replayed` and `batch_that_cannot_be_atomic_is_refused_before_any_effect` on real servers, and
`long_batch_for_one_shard_is_split_only_in_an_earlier_space_or_a_collective`.

**Closed** for earlier spaces [too](../old-spaces.md).
