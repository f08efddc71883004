# A flush committed chunks that a restore had lost

**Found by** a model that read the check for restores. It was reproduced with a scripted session, not with real servers.

**How it showed.** The backup has the last call of a process, but not the chunks that its flush has stored since. The process runs on
through the restore, passes [the check](restore-check-had-gaps.md), and commits the manifest. That trims the log, and the checkpoint cannot be read.

**Cause.** The check covers the last call, and a flush is no call. A process without any call was not checked at all.

**Fix.** If the check ends without an answer on a connection from before, the upload starts again, and its pending commit is dropped. The
stores are idempotent. During a flush, a process without a call checks its open on the control shard.

**Rejected.** Failing the handle: a plain restart of the servers looks the same. Fetching the last chunk of each shard: any replica
answers a fetch, so a miss proves nothing.

**Cost.** A flush that is in progress when a client loses all its connections is repeated from its first chunk.

**Related.** [Copies of different ages](copies-of-different-ages.md), and [old exit reports](exit-report-outlives-restore.md).

**Test.** `flush_stores_its_chunks_again_if_the_backup_may_lack_them`.
