# A frame whose sync had failed was recovered from the page cache

**Found by** a model that tested storage on a device that fails one write, and did not write the storage.

**How it showed.** Without direct I/O, one write error stopped the server, as designed. It was restarted and acknowledged
more puts. After the next reboot the log was corrupt, on every replica that had had the error.

**Cause.** Linux marks a page clean after a failed writeback, and reports the error once. Recovery read the frame from the
cache, its sync wrote nothing, and the seal declared the frame durable.

**Fix.** Recovery syncs the last segment and drops its cached pages before it reads it. Writing the frame again was
rejected: a torn rewrite would damage a frame that may have been acknowledged. It costs a sync for each log at a start.

**Test.** `frame_whose_sync_failed_is_not_recovered_from_the_page_cache`, on a model of that cache.

**Still open.** On the real device the restart now fails earlier (5 of 5 runs): its read of the log gets `EIO`, although the device
fails only one write. The server exits with its files intact. Why the read fails, and whether a reboot helps, was not examined.
[`failed_sync_takes_shard_down.py`](../../tools/known_issues/failed_sync_takes_shard_down.py) shows it, and is expected to fail.
