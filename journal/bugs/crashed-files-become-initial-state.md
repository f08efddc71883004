# After a crash before the first checkpoint, a model started from the files of that crash

**Found by** a model that tested the caveats of the manual, and did not write it.

**How it showed.** A model updated `RESTART` in each cycle. The replay applied two increments again, and gave 106 instead of 104.

**Cause.** Without a checkpoint, `restore_directory` and `restore_file` changed nothing.

**Fix.** The first restore records a digest of the initial files, and each later one without a checkpoint is refused if they differ. See [the
decision](../restart-state.md#the-initial-state). The first fix brought back a copy, which [caused other bugs](restore-undoes-writes-of-others.md).

**Cost.** Each start without a checkpoint reads any path but `restart_path` once. A model that updates its initial files without saving them first needs an operator after an early crash.

**What remains.** A path that was empty at the first start, and a model that deletes the parent of its path: `test_successor_without_a_checkpoint_reads_no_file_of_the_crash`.

No fix exists for the empty path. Two documented programs leave [the same files and the same log](../restart-state.md#the-initial-state): a refusal ends both, and a removal gives one a wrong result, as the copy did.
A prototype that watched the reads of the successor with inotify could not separate them either.

**Test.** `test_restore_without_a_checkpoint_accepts_or_refuses_but_changes_nothing` and `test_worker_that_fails_after_its_finish_repeats_no_step`.
