# `read_all` pinned more than the retention limit

**Found by** a model that tested the core, and did not write it.

**Symptom.** A monitor that called `read_all(template, max_count=1)` pinned 34.3 MiB under a limit of 8 MiB, and no checkpoint was due.

**Cause.** Each candidate shard pins up to `max_count` matches. The session counted only those that it returned.

**Fix.** It counts the surplus too: by the mean length of the listed matches in a live call, and by the payloads in a replay, which fetches them.

**Cost.** Such a program checkpoints more often, and one that never checkpoints reaches `RetentionLimit` sooner.

**Test.** `r18_read_all_counts_the_matches_that_it_pins_and_does_not_return`.
