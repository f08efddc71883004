# A worker that swapped two restart directories was refused its own path

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker kept `current/` and `previous/`, and swapped their names before each checkpoint. The third
`checkpoint_file` raised "another handle uses it", in every incarnation, so the job failed without a fault.

**Cause.** [The detection of foreign restores](restart-file-lock-lapses.md) took any other lock file beside the path for the trace of a
standby or a replay, also the handle's own earlier one.

**Fix.** Such a restore writes the random token of its handle into the lock file, and only another handle's token is a conflict. A
handle that finds one of its own locked files under a new path unlocks it first.

**What that fix missed.** The token of an ended replay or standby stayed in the directory that the worker does not restore into. I had guessed that this
costs one restart. A model that tested the fix, and did not write it, saw 8 crashes in 17 steps, because nothing ever cleared that token.
And unlocking the moved file dropped the lock of the other directory, so a replay could replace the input of a live worker.

**Second fix.** The mark also has the time of the restore, and the inode, size and modification time of the restored file. It is a conflict only if it is
newer than the handle, or the file is unchanged since. The second condition covers a clock that is behind, unless the program updates the file
in place. A handle now exchanges the two locks of swapped directories, and releases neither.

**Rejected.** Clearing the mark at the refusal would let a program that repeats the call store the foreign state.

**Tests.** `directories_can_be_swapped`, `restore_of_a_replay_leaves_a_mark`, `restore_path_stays_locked_after_a_swap` and
`mark_from_before_the_open_is_ignored_once_its_file_is_rewritten`, in `restart_file::tests`.
