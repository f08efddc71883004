# A cancelled put of a large tuple leaves its chunks

**Open. Found by** a model that ran the fault harness, which checks that a finished cluster is empty.

**How it showed.** After `job cancel`, and after another job had taken every tuple, `status` still counted 3 to 9 chunks.

**Cause.** Chunks are stored before their tuple. A chunk shard cannot tell whether the tuple of a cancelled process was ever put, and must
not free the chunks of one that was. [Known faults](../known-faults.md) has the designs that were rejected.

**Bound.** One call for each cancelled process, until `space delete`.

**Test.** `test_cancelled_put_leaves_no_chunk`, expected to fail. The cancel must
hit a put, so it can pass.
