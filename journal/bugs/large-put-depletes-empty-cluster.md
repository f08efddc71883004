# A put just below the quota waited forever on an empty cluster

**Found by** a model that looked for puts that can never fit, and did not write the admission. It ran 0.4.0 with `--disk-quota 256MiB` and a blocked consumer.

**How it showed.** One `put_many` of 200, 210 or 216 MiB completed. One of 225 MiB got its permit and then waited for a chunk shard, until the run ended after 45 s.
One of 240 MiB waited for its permit. Only one above 248 MiB failed with its cause.

**Cause.** The limit left out what the logs reserve for their cleaners, which is up to an eighth of the quota. A log without data reserves nothing, so an empty
server also reports more room than a put can use.

**Fix.** A put fails if it exceeds the quota together with that reserve, here above 217 MiB, before it stores a chunk.

**Cost.** A large quota has a smaller reserve than an eighth, so one put of nearly a whole quota is refused although it might fit.

**Test.** `awaited_put_that_needs_the_reserves_of_an_empty_cluster_is_refused_with_the_cause`.

**Still open.** A batch that would fit an empty cluster, but exceeds the free space, waits, and its warning has both sizes. It cannot drain in parts, because the
tuples of one shard become visible at once. An error would fail a job whose consumer of other tuples is only late. `tools/known_issues/batch_exceeds_free_space.py` is expected to fail.
