# Frequent deletions of spaces freed nothing

**Found by** a model that tested storage, and did not write it.

**Symptom.** Beside 3 million older tuples, the 50,000 of a deleted space were still stored after 90 s, while a small space was deleted every 1.5 s.

**Cause.** Each deletion moved the cursor of the sweep back to the first record.

**Fix.** Stored logs must apply as before, so that stays. A leader that sees a sweep interrupted completes it with `SweepTuples` commands, which carry their own cursor.

**Cost.** Tuple format 4, and up to two sweeps at a time. A chunk shard restarts its sweep in the same way. That is left, because the tuple shards release the chunks of
their tuples, so it delays only those of puts that never completed.

**Test.** `deleted_space_is_freed_although_further_deletions_restart_the_sweep`.
