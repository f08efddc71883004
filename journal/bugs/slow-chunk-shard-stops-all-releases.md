# One slow chunk shard stops the freeing of chunks on all others

**Found by** a model that reviewed the design of 0.9.0 by reading, and did not write it.

**How it showed.** With two of five servers down, some chunk shards had no majority. The others then kept the chunks of every tuple that was freed later. A slow shard has the same effect,
so an overload fills the disks of healthy servers.

**Cause.** A tuple shard delivered the oldest batch of its outbox, and listed the next only after every chunk shard had answered.

**Fix.** When a round has waited for 2 s, a second pass lists the later batches with `ListReleasesFrom`, and delivers them to the chunk shards that answer. It acknowledges nothing, so the first
pass still delivers everything, and no stored format changes. Acknowledging for each chunk shard would have changed the outbox, and was not built.

**Cost.** The other chunk shards get those releases twice. The outbox grows until the slow shard answers, as before. The second pass needs wire version 13.

**Tests.** `test_chunks_are_freed_while_another_chunk_shard_has_no_majority` on real processes, and `silent_chunk_shards_keep_the_outbox_and_delay_no_other_shard`.
