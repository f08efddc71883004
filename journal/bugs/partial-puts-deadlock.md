# Concurrent large puts filled the disks with chunks of no tuple

**Found by** a model that tested the limits of a cluster, and did not write the code.

**Symptom.** 32 producers each put 8 tuples of 4 MB in one call, under a quota of 256 MiB. Every server was exhausted with no live and no
pinned byte, and `status` advised to take tuples.

**Cause.** A put creates its tuples after all its chunks are stored, and each chunk was admitted alone.

**Fix.** Each chunk of a put of several names the bytes that remain. A shard admits it only below `Full`, and only if those bytes fit, as in the
banker's algorithm. Otherwise the put asks the control leader for a permit for all of them, from the budget of the flushes. A put that has stored
chunks pins them, so it can become overdue like that of a process that has taken tuples.

**Rejected.** Discarding the chunks of the losers can lose data, because a delayed discard frees chunks that were stored again. A permit for
every large put would make puts depend on the control shard.

**A regression of that fix.** A model that tested it found that one server with a small quota blocked a large put for good. The permit had to fit the smallest room, and
a server is bypassed only once it is full. A permit now ignores a server with under half the largest room, if the rest of its shards are at `Normal`.

**Cost.** On a filling server, such a put needs the control shard. The check without a permit uses the room of the leader's own server.

**Tests.** `concurrent_puts_of_many_chunks_drain_a_full_quota`, `put_of_several_chunks_is_permitted_whole_and_below_its_level` and
`put_or_checkpoint_that_exceeds_the_quota_is_refused_with_the_cause`.
