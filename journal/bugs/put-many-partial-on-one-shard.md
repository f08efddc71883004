# Others saw a part of a `put_many` on one shard

**Found by** a model that tested the core, and did not write it.

**How it showed.** `read_all` returned 139 of 200 tuples of 30 kB with one key.

**Cause.** A batch was split into several calls at 4 MiB on one shard, and at 4,096 tuples in all, wherever that fell.

**Fix.** The tuples of a shard beyond 4 MiB are stored as chunks first, so that one entry still publishes them all. A batch of more than 4,096 tuples is split
between shards. The split decides the sequence numbers and hashes of a log, so only spaces of control format 4 get the new one.

**Still open.** Batches in spaces from before 0.3.0 are split. [More than 4,096 tuples for one shard](long-batch-is-partial.md) had a later fix.

**Cost.** Each tuple beyond the 4 MiB costs a chunk to store and to fetch. A batch of more than 4,096 tuples reaches fewer shards at a time. Neither was measured.

**Test.** `batch_reaches_each_shard_in_one_part_unless_its_space_is_of_an_earlier_release` in `crates/tuplelog-session/tests/scripted/calls.rs`.
