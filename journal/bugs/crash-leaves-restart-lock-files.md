# A crash left lock files in directories that the program removes

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker used a new directory for each restart file, kept ten, and removed the oldest with `rmdir`. After one kill,
`rmdir` failed with `ENOTEMPTY` in every incarnation, and the job failed. Nothing was lost.

**Cause.** A handle removes [only its own lock files](restart-file-lock-lapses.md). Its successor never uses the last eight paths, so it
does not know them.

**Considered, and not built.**

- No lock file until the second use of a path. A fenced incarnation could then overwrite the file between its successor's write and
  `checkpoint_file`, for one more checkpoint. That would trade a failure for a wrong state.
- A scan of the sibling directories. With one directory for each of 6,400 workers it is quadratic, on a shared file system.
- A list in the lock file of the restore path. The program may remove that directory too.
- A lock on the directory itself, which needs no file. It cannot hold the mark of a restore.

**Fix.** A handle appends each path to `.tuplelog-locks-*` before it creates the lock file. That list is in the directory of the agent.
A successor reads it at its first path, and removes each listed lock
file that it can lock. It tries the others again at each new path. A program with one restore path and no other gets no list.

**Failed attempt.** The list was first in the common ancestor of the paths. A model that tested that, and did not write it, sorted the entries of
`restarts/` as integers, and the hidden file failed its job (`test_directory_of_restart_directories_gets_no_hidden_file`). The working directory was worse: another
model took its inputs from a listing of that, which the list shifted after a restart, so the job finished with a wrong result. `TMPDIR` was
the third attempt, and a third model staged its inputs there: the sum was 11211 instead of 11111. No directory of the program will do.

**Second fix.** A successor on another agent, or without one, did not find that list, so a plain `job suspend` and `job resume` could fail the job.
A handle now keeps a second list in `lock-lists` of the rendezvous directory, which all machines share and no program lists. The first list stays: a
successor elsewhere sees no file on a local disk, and so drops its entry from the shared list. Also considered:

- An extended attribute of an ancestor directory. ext4 has 4 KiB for those of one inode, and many file systems have none.
- A glob that is inferred from two consecutive paths. It is a guess, and comes one checkpoint late.
- A list on the control shard. It would cover every cluster, but needs a new stored command, and a commit for each new path.

**Limit.** A lock file stays while a paused predecessor holds it. It also stays if the successor runs on another agent, or without one, and
workers have no writable rendezvous directory, as in a cluster with seeds. That case of
`test_recovery_removes_lock_files_and_leaves_the_working_directory_unchanged` is expected to fail; the others test both lists.

**Cost.** Two hidden files for a handle with several paths, and two appends for each new path; not measured. The first use of a path other than
`restart_path` now waits while the file system of the rendezvous directory hangs.

**Test.** `successor_removes_the_lock_files_of_a_crash`, in `restart_file::tests`. The reported job now finishes its 40 steps.
