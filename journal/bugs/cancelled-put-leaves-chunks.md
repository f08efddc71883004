**Fix.** `job cancel` and `process finish` list the chunks of the last put of each process. Once every shard refuses the process, no tuple can appear any more, so the command asks
the tuple shards which of those chunks have a tuple, and releases the others. That needs no stored state, and an ordinary finish costs nothing.

**What remains.** If the command is killed in between, the chunks stay until it is repeated.

**Test.** `test_cancelled_put_leaves_no_chunk_and_every_tuple_keeps_its_own` replaces the test that was expected to fail. The cancel must hit a put, so it can pass without the fix.
