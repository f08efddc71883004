# A crash left lock files in directories that the program removes

**Open. Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker used a new directory for each restart file, kept ten, and removed the oldest with `rmdir`. After one kill,
`rmdir` failed with `ENOTEMPTY` in every incarnation, and the job failed. Nothing was lost.

**Cause.** A handle removes [only its own lock files](restart-file-lock-lapses.md). Its successor never uses the last eight paths, so it
does not know them.

**Considered, and not built.**

- No lock file until the second use of a path. A fenced incarnation could then overwrite the file between its successor's write and
  `checkpoint_file`, for one more checkpoint. That would trade a failure for a wrong state.
- A scan of the sibling directories. With one directory for each of 6,400 workers it is quadratic, on a shared file system.
- A list of the recent paths in the lock file of the restore path. It would cover a program whose restore path is fixed, and is the next
  thing to try.

A program can remove such a directory with its contents, as `shutil.rmtree` does.

**Test.** [`crash_leaves_restart_lock_files.py`](../../tools/known_issues/crash_leaves_restart_lock_files.py), expected to fail.
