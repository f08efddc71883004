# The snapshot of a restart directory could be uploaded with zeros

**Found by** a model that read the code of restart directories, and did not write it. It was shown only with an injected error.

**Cause.** The snapshot of a large tree is not synced. A page whose writeback has failed may be evicted before the upload reads it, and the digest is computed from what is read. The
sync of the output reports that error by default, but not with `TUPLELOG_SYNC_OUTPUT=false` or other directories.

**Fix.** Each read of a chunk is followed by `sync_file_range(WAIT_BEFORE)`, which starts no write and reports the failed ones. A sync would write every snapshot to the disk.

**Test.** `test_snapshot_whose_writeback_has_failed_is_no_checkpoint`.
