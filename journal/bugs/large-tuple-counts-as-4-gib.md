# A tuple above 4 GiB counted as 4 GiB

**Found by** a model that reviewed the design, and did not write it. Fifty files of 100 GB would show as 215 GB in `status` and in the metrics, and
the admission of puts took their queue for that short.

**Cause.** The tuple shard capped each length at 32 bits, which was above every valid length until `put_file` was added.

**Fix.** The sums are in snapshots, so a higher cap would make them underflow when an older tuple is taken. The review proposed a logged switch and a
recount. But no command depends on the sums. So each `ByteCount` keeps the capped sum, which is stored as before, and the rest beside it, which a
replica derives when it loads a snapshot. No format changes, and no upgrade step is needed.

**Cost.** 16 bytes for each session and each queue. A load visits the pins of all sessions, if the shard has such a tuple.

**Tests.** The workload of the tuple shard now has tuples of 100 GiB. Its model compares `live_bytes` and `retained_bytes`, and
`snapshot_and_its_increments_restore_the_same_state` compares all counters after a restore.
