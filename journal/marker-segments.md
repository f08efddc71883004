# Rollback markers in shared memory segments

This continues [rollback-markers.md](rollback-markers.md).

## Problem

A marker was a file in `/dev/shm`, so a backup of all files of a machine contained it. Two checks tried to recognize such a
copy, by the change time of a link and by an inode number. [Each missed a case](bugs/copied-markers-are-trusted.md): a copy
made since the last start, and written back in place, had the right inode. The restored server was then trusted, and
formed a majority with a lagging one.

## Options

| Option | Verdict |
|---|---|
| A third check, of the change time of the marker file | It guesses again. Stores through the mapping and `rsync` would have to differ on every file system. |
| An extended attribute | `cp -a` and `rsync -X` copy it. |
| The kernel keyring | A system call for each commit, and container runtimes commonly forbid it. |
| A segment with a key from the path, and no file | Another user can take a predictable key first. A scan by content would do, but tools and tests remove the files to imitate a reboot. |
| One segment for the whole boot | A superseded server that resumes would write an older mark over that of its successor. |
| *Chosen:* a new private segment for each open of a log, and its id and a random token in the file | No copy contains the mark. |

The rejected options were reasoned, not built.

## Why an old file cannot vouch for an old log

A file names a segment that either has the newest mark, or no longer exists. Three details were needed for that:

- Linux lets a process attach a removed segment while a paused predecessor has it attached. So the removal also erases
  the token.
- A kill between the replacement of the file and the removal of the previous segment leaves that segment. Its mark is
  still the newest then, and the next start removes it before any log opens. Removing it first would make that kill count as a reboot.
- A segment in another IPC namespace cannot be removed. A server that changes its namespace has no marker, so it is verified and announces
  its boot to a majority, as after a move.

The file name has the cluster id. Without that, a restore to the path of the original met the markers of its own store ids,
and took itself for an old copy.

With one replica the mark stays in the file, on a disk: there it can only accuse, and should survive a reboot.

## Cleaning up

`kernel.shmmni` is 4,096 by default, and a server has 3 to 13 logs. Each start removes the detached segments that have the creator, mode, size and magic of
a marker, if their file names another or their data directory is gone.

The first plan took a missing data directory at its word. But a directory is missing for a moment while somebody replaces it by an old copy, which is when its
markers matter, and a path means something else in another mount namespace. So the parent must be gone too, and the mount namespace must be the same. Both
conditions are dropped when no segment is free. If there is still none, the server warns, serves without a marker, and tries again each second.

## Cost

- A container needs the IPC namespace of the host, or each restart counts as a reboot.
- The first start after the upgrade counts as a reboot. A cluster of 0.6.0 on the same boot started by itself in 1.3 s.
- The commit path still stores 64 bytes to mapped memory, and no longer syncs a file each second. That was not measured.

## Tests

`server_whose_markers_are_overwritten_with_a_copy_of_its_last_run_is_an_old_copy` replaces the script of the known issue.
`server_with_an_old_disk_and_its_old_rollback_marker_rebuilds_the_outdated_replicas` imitates a snapshot of the memory, and now writes the old
marks into the segments, with unchanged checks.
