# A scenario allowed an unfinished open only one fence

**Found by** adding a checkpoint shard to the scenario cluster, which changed the schedules of `random_faults`: "worker-0 is fenced".

**Cause.** The test was wrong, and the product is unchanged. A replaced client that was still opening got incarnation 3, which fenced its successor, but did not
receive the reply. A third client got incarnation 4. The repeated request then returned `IncarnationChanged`, so the first client asked again and got
incarnation 5. It cannot tell that its earlier request took effect. Its open had not returned and overlapped both others, so it may take effect last. The test
allowed one fence for each such client.

**Fix.** The test accepts a fence only if the open of a replaced client had not returned when the fenced client started. That allows several fences by one open,
and no longer lets an open that has returned excuse a later fence. The scenario cluster keeps the checkpoint shard, with which both tests failed before.
