# One call with many shapes stalled every replica

**Found by** a model that tested input guards, and did not write the code.

**Symptom.** A `take_each` of 1,024 shapes on a tag of 500,000 tuples held up a put in another space for 51 to 65 s.

**Cause.** The leader prepared indexes in steps for the first 32 selectors only. Apply built each of the others whole.

**Fix.** If the rest would index more than one step of records, the leader logs only the prepared selectors, and handles the call again once they are applied.
A repeated call already skips the selectors that have started, so apply is unchanged.

**Rejected.** Splitting the batch in the client changes the calls that a replay of an old log makes. Refusing it breaks a valid program.

**Cost.** Such a call takes a commit for each build step, and other calls can come between its parts, as they can between its shards.
The call itself is now far slower: it had not ended after 340 s at a load of 50 to 100, nor after 1,400 s at about 200, though no other put took 10 s.
With 40,000 tuples it ended, and the slowest other put took 0.9 s.

**The second fix.** A call with more shapes than a tag may have indexes, 256, would evict what it builds. Its selectors are now logged as `ScanCall` (tuple format 5), which builds no index.
Each such command scans one queue, or one step of records. The call of 1,024 shapes on 500,000 tuples, which had not ended after 60 s, took 4 s; there each scan ends at the first record.
Scanning for every call of over 32 shapes was rejected: a program that repeats such a call would never get its indexes.

**The third fix.** A call of up to 256 new shapes still waited for each index. One of over 32 now waits for those of 32 selectors, and scans for the others. The sequence number
chooses the 32 at random, so a program that repeats the call gets all its indexes, and the leader keeps no state for that. It was not timed.

**Still slow.** On a queue of over 4 million tuples every call builds its indexes, because one scan would stall the replicas.

**Tests.** `batch_of_new_shapes_does_not_wait_for_an_index_of_each`, `batch_of_many_shapes_makes_no_command_build_a_whole_index` and `batch_with_more_shapes_than_a_tag_has_indexes_builds_none`.
`batch_of_new_shapes_on_a_long_queue_does_not_wait_for_an_index_of_each` is expected to fail.
