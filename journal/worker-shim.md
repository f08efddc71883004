# A shim for each worker, and an agent without I/O

## Problems

Each was reproduced with release 0.1.0.

| Input | Result |
|---|---|
| Fortran `print`, then SIGKILL | The line never appeared. gfortran buffers output to a file, but not to a pipe. |
| Two runs with one `--output-dir` | The second printed the output of the first as its own. |
| `timeout 20 model &` in a wrapper | The model outlived its job: `timeout` makes its own process group. |
| `run >/dev/full 2>&1` | A panic in `eprintln!`, exit code 101. |

Reading the code showed three more: workers wrote straight to their files, so a full disk failed their `print`; every handle
needed `pidfd_open` (Linux 5.3); and the agent was a set of tokio tasks, which the simulator could not run.

## Options for descendants and exits

| Option | Verdict |
|---|---|
| A cgroup for each worker | Needs delegation, which an unprivileged user under Slurm or on RHEL 8 lacks. |
| A pid namespace | Needs user namespaces, which many sites disable. |
| Scan `/proc` for the session, or for a variable | Misses `setsid env -i model`. Adopted workers would have to be polled. |
| The agent as subreaper | Cannot tell whose orphan it has got, and loses them all when it is killed. |
| A subreaper for each worker (chosen) | One mechanism for all: descendants, the exit status across agents, and a pipe that absorbs failed writes. |

Only the last was built. The agent reaches a shim through one FIFO: a byte is a signal, `POLLERR` is the exit, and `ENXIO` at
open means that it is gone. That needs no pid, and a Unix socket would have limited the data directory to 108 bytes.
`/proc/PID/task/TID/children` would spare a scan, but the test kernel lacks it. The shim scans `/proc` only if something is
left 10 ms after the worker has exited.

Killing all descendants at once would lose what `| grep` has buffered. So processes that read a pipe get 500 ms to see its end.

A pseudo-terminal would make every language line-buffered, but it also turns on colours, progress bars and pagers. Two
variables, `setvbuf` in `tuplelog_open`, and a flush in `checkpoint` and `finish` were enough.

A shim took 9 MB of private memory, most of it committed eagerly by mimalloc; with that turned off it takes 2.2 MB.
`MIMALLOC_ALLOW_THP=0` gives the same, but the worker inherits its `prctl` and loses huge pages. From a kill to the next start,
the median of 7 restarts went from 16 ms (worst 22) to 32 ms (worst 219). That was one run each, before the memory change, on 32
cores with a load average above 100, so it gives only the order of magnitude.

## Output directories

Always adding a unique subdirectory is simplest, but it would move the documented `DIR/NAME.EPOCH.log`. Looking for old files
fails for two jobs that start together. So the first job creates a marker with `O_EXCL` and keeps the old layout, and later ones
get a subdirectory.

## Wrong guesses

- The shim first appended the exit status as "line 4" of the record. A failed `chdir` precedes the hook that writes line 3, so a
  missing working directory was reported as an unknown exit. The lines now have keys.
- Python seemed not to lose output in 0.1.0. The shell of the test had `PYTHONUNBUFFERED` set, and the agent inherited it. The
  test runner now removes it.
- "Each epoch starts at most once" is false after a power loss, because records are not synced. It is harmless: the first worker
  died with the machine, and `open` fences it anyway. A sync would delay every restart, so the simulator allows this one case.

## Servers restored from a backup

An agent ignored lists with a lower version, and epochs that it had passed, so after a restore its job never started. It now
asks for a confirmed list when it gets an older one. If that is older too, or has a lower epoch than a record on disk, the agent
kills its workers without reporting them and starts afresh. This needs no new state, but misses a restored cluster whose version
has already reached the agent's; a history id would not.

The first test left the worker running through the restore. It sent its later calls to the restored shards before the agent
killed it, and every replay then failed with `Divergence` at the gap. That is not fixed: workers must be stopped before a restore.
