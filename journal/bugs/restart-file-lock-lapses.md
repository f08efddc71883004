# The lock of a restart file lapsed

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker copied its restart directory with `shutil.copytree`. A read-only replay could then restore
into the same path, between the worker's write and its `checkpoint_file`, so the checkpoint after step 2 held step 1.
A worker that used nine paths lost the first in the same way.

**Cause.** The lock was a POSIX record lock, which the kernel drops when the process closes *any* descriptor of the
file. Each lock also cost a descriptor, so a handle kept only eight.

**Fix.** The lock belongs to an open file description (`F_OFD_SETLK`), and the only reference to that is a one-page
mapping with `MADV_DONTFORK`. So other descriptors do not matter, the lock needs none, and no child inherits it. Lock
files have mode 0600, because a read lock of another user would have blocked a restore. Each use renews their times.

**Failed attempt.** Keeping every lock file. A model that tested the fix, and did not write it, kept the ten newest
`day-N/restart` and removed older ones with `rmdir`, which failed with `ENOTEMPTY`. A directory now has lock files only
while it contains one of the eight most recently used paths, as before. Its claims stay in the table of the OS process.
A standby or a replay of another OS process can then restore there, but it leaves its lock file behind, so the next use
of the path by the worker is refused instead of storing the wrong state. Locking the restart file itself was no option:
the mapping would keep the blocks of a deleted file.

**Rejected.** An `F_OFD_SETLK` on a descriptor that stays open is inherited by a fork, so a `multiprocessing` child
would keep a dead worker's path. One lock file for each directory would make one worker's deletion of that file look
like a foreign restore to all others. Releasing the paths whose file is gone breaks the lock for a program that deletes
a file before it writes it again.

**Cost.** One mapping and one empty hidden file for each locked path. A handle keeps 16,384 paths, a
quarter of the default `vm.max_map_count`, and then releases the least recently used. Not tested on NFS or Lustre.

**Tests.** `restart_file::tests` of `tuplelog`: `lock_outlasts_a_read_of_its_directory_and_ends_with_its_handle`,
`old_directory_can_be_removed_and_a_restore_into_one_is_detected`,
`handle_keeps_more_paths_than_it_could_have_descriptors` and `child_of_a_fork_does_not_keep_a_lock`.
