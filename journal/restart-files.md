# Restart files beside other incarnations

## The problem

A read-only replay ran the documented recipe while the live worker was between writing its restart file and
`checkpoint_file`. The restore renamed the old checkpoint over it, and the worker committed step 2 as step 4. A
standby or a fenced incarnation does the same. Separately, `checkpoint_file` inside `with open(...)` committed 0 bytes.

## One handle per path

The library supplies a private path. For a path of the user, these were considered:

| Option | Judgement |
|---|---|
| Refuse it in a replay or a standby | It breaks programs that use a temporary directory, as the manual advised, and misses fenced incarnations. |
| Let those only create the file | The worker can then overwrite it before the standby reads it, and the standby may be promoted with that state. |
| Lock the file itself | Models replace their restart file, and HDF5 locks it. |
| Lock the directory, by a byte range per name | It leaves no file, but on NFS the lock of a directory is local. |
| `flock` on a file beside it | The children of a fork keep it after the worker has crashed. |
| A POSIX lock on a file beside it (built) | It ends with the process. A table separates the handles of one process. |

The cost is that a hung machine keeps its lock on a shared path, and [its successor waits](bugs/paused-worker-keeps-restart-path.md). That is the case in which
it could also overwrite the file.

Private directories use the same claim, taken before the directory is created. So one that can be claimed belongs to a
killed worker, and the next handle deletes it.

## Open for writing

A read lease (`F_SETLEASE`) is granted only while no process has the file open for writing, and is broken when one opens
it. That covers a writer in a child process, which a scan of `/proc/self/fd` misses, and a write within one tick of the
file's timestamps. NFS refuses a lease for other reasons too, and only the owner of a file may take one. A break sends SIGIO by default, which would
kill the worker, so the signal is changed to SIGURG.

Without a lease, the first version scanned only its own descriptors, and NFS answered the second `fstat` from its cache. Now
it scans the descriptors and shared mappings of every process that it may inspect, makes the server answer
(`AT_STATX_FORCE_SYNC`), and compares the contents with a second read. On NFSv3, with two mounts that share no cache, it
refused a file that another process had open, and one that was rewritten in place through the other mount. A writer on
another machine that is idle during the read cannot be seen: NFSv3 has no open state. Refusing every file without a lease
would close that, and would also refuse the restart files of most clusters.
