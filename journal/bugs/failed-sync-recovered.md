# A frame whose sync had failed was recovered from the page cache

**Found by** a model that tested storage on a device that fails one write, and did not write the storage.

**How it showed.** Without direct I/O, one write error stopped the server, as designed. It was restarted and acknowledged
more puts. After the next reboot the log was corrupt, on every replica that had had the error.

**Cause.** Linux marks a page clean after a failed writeback, and reports the error once. Recovery read the frame from the
cache, its sync wrote nothing, and the seal declared the frame durable.

**Fix.** Recovery syncs the last segment and drops its cached pages before it reads it. Writing the frame again was
rejected: a torn rewrite would damage a frame that may have been acknowledged. It costs a sync for each log at a start.

**Test.** `frame_whose_sync_failed_is_not_recovered_from_the_page_cache`, on a model of that cache.

## The restart then failed on the real device

A model that tested that fix found that the restart got `EIO` from its read of the log (5 of 5 runs), although the device fails only
one write. If that hit a majority, the shard was down.

**Cause.** A probe read each block of the segment (Linux 7.3, ext4, preallocated file). `filefrag` showed the block of the failed write as
`delalloc`, without a location. It was readable from the cache. After `POSIX_FADV_DONTNEED` that block, and no other, returned `EIO`,
also after `syncfs`, until the file system was mounted again. So the first fix had exposed it.

**Fix.** The writer notes the location of a frame whose write or sync has failed in the rollback marker, which needs no working
disk. If the read of the last segment fails and the marker names a frame in it, recovery reads up to that frame, and seals the log there.

**Rejected.** Ending the log at any unreadable block after the mark of the marker: a marker on disk lags after a power loss, so a
transient error could drop acknowledged frames. Truncating the segment after the failure: a successor may have recovered the frame whole.

**What remains.** A server that is killed during the failing sync notes nothing, and needs that new mount (`log_opens_after_a_kill_during_a_failing_sync`, expected to fail). With
several replicas it is [rebuilt](../../docs/operating/failures.md#reboots-moves-and-restores) instead, if it has the space. Noting every frame before its write would end this only for those: a sole
replica has its marker on disk, where it can name a frame that was acknowledged later.

**Cost.** 8 bytes of the marker that were zero.

**Test.** `log_opens_although_the_frame_whose_sync_failed_is_unreadable`. The script on a real ext4 passed with one server and with three.
