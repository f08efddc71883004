# Output files that outlast a power loss

The manual said: write under a random name, and rename. After a power loss, 20 of 30 such files were empty or missing, and the job
exited with 0. A checkpoint had reached a holder or the servers while the files before it were still in the page cache, and no replay
writes those again. The same holds for the files that a worker writes after its last call: once it is finished, nothing repeats them.

There are two problems. Existing programs must become safe unchanged. And a rename by the program has faults that no sync removes: a replay
sets `latest.nc` back to an older step, a fenced incarnation can do so after the job has ended, and a tuple can announce a file that is not durable.

## Which file systems to sync

| Option | Verdict |
|---|---|
| `fsync` the files that the program wrote | The client cannot know them. MPI ranks, NetCDF and child processes write without it, and `fanotify` needs root. |
| `syncfs` of the working directory | It misses an absolute output path on another file system, which is the usual layout (`$HOME` and `$SCRATCH`). |
| `syncfs` of every mount in `mountinfo` | It reports write errors, which `sync` does not. But it opens every mount point, so an idle, hung NFS mount blocks it, and it misses the mounts of a container that the worker starts. |
| Skip the sync if `/proc/self/io` shows no write | A guess: that counts neither renames nor running children. |
| `sync` | Chosen. It is complete by construction, across mount namespaces, and is one call. |

The sync runs on a thread of its own, and the checkpoint leaves the process after it (R32), so the program does not pause. The shim syncs
once more before it reports exit code 0. On a machine that was compiling in eight directories, six calls of `sync` a second apart took 2,177, 70, 8, 21,
4 and 9 ms: the cost is the dirty data of others. A program that needs no sync declares that with `TUPLELOG_SYNC_OUTPUT=false`, as the load
generator of the benchmarks and the `tuple` commands do.

## Write errors

`sync` has no result. `syncfs` has one, but Linux reports a failed writeback only to the descriptors that were open at the time, and to later ones until anybody has seen it.

| Option | Verdict |
|---|---|
| Each worker calls `syncfs` after the shared sync | Each call flushes the disk, which undoes the [shared sync](shared-sync.md). Not built. |
| The agent keeps a descriptor of every mount | No disk of the machine could be unmounted, not even a failed one. Not built. |
| Only the working directory | It misses an absolute output path. |
| The process that runs the sync checks for all, and records errors in the shared segment | Chosen. The working directory and the declared directories stay open, and other local mounts are opened for each check. A waiting process checks only the file systems that the first has not. |

Nothing shows whose file an error has hit, so it restarts every worker of the machine once, unless that has declared other directories. A file system that has shut down fails every check, and counts only once.

## Buffers

| Runtime | Flush | Rejected |
|---|---|---|
| C | glibc's list of streams, and only those of regular files with pending data | `fflush(NULL)` locks every stream, so it waits for a thread in `fgets`. |
| Fortran | `inquire` by `/proc/self/fd/N`, then `flush`. An error is only in `errno`. | `call flush()` skips the units from `newunit=`. |
| Python | A search of `gc.get_objects()`, only if a regular file is open for writing. It is repeated within 1% of the run time, and if a new file has no stream among the young objects. | Replacing `open` misses the files from before the import. `fileno()` of any `io` object makes a `SpooledTemporaryFile` roll over. |

The child of a Python fork does not flush the files that it has inherited: it usually ends with `os._exit`, and its buffers are copies of its parent's. In C and Fortran, those are the files that it has at its first open.

[Libraries](bugs/library-buffers-lost.md) and [programs with threads](bugs/threaded-output-lost.md) have rules of their own.

## What remains

- The buffers of most libraries have no list, and an `std::ofstream` has [no lock](bugs/cpp-output-lost.md). Refusing a checkpoint while such a file is open would refuse every program that flushes it correctly.
  So would a refusal at the restore: nothing shows how many bytes a buffer had. A program that has flushed such a buffer and one that has not make the same system calls until the crash, apart from a write that might as well never be due.
- A flush of `gzip` changes the bytes that a replay must repeat.
- The flush of a parallel HDF5 or NetCDF file is collective, and no call makes another OS process flush.
- Beside another thread, HDF5, NetCDF and a Fortran unit from `newunit=` [cannot be flushed safely](bugs/threaded-output-lost.md#what-remains).
- Before Linux 5.8, `syncfs` reports no failed writeback.
- An undeclared network file system, other than that of the working directory and [those of open files](bugs/undeclared-mount-hides-write-error.md), is synced but not checked, because opening an idle, hung mount blocks.
  A prototype checked a FUSE mount from a thread with a timeout. It got the error, also of a closed file. But beside a hung server `sync` returned at once, whereas the process with that thread could
  neither exit nor be killed.
- A `syncfs` of another user or of another program can take the error first, unless the checking process has had that file system open since before the error.

## `publish`

| Design | Fault |
|---|---|
| Check the fence, then rename | An incarnation that is paused between the two replaces a newer file. |
| Rename, then log | A fenced incarnation renames. |
| Log, then rename, and rename again in a replay | A replay makes no request, so a fenced one is never stopped, and it sets a reused path back. |
| Log the **name of the staged file**, then rename that | Chosen. |

A rename consumes its source. So whichever incarnation comes first publishes the logged file, and all others get `ENOENT`. That is exactly once,
and fenced by the file system itself. The call is an ordinary `record`, so no shard changed. The staged file and both directories are synced before the call, because
otherwise a power loss would leave a logged name without a file, which looks like a completed publication.

The first interface was `publish(source, destination)`. It left the uniqueness of `source` and a rename across file systems to the program. With
`create_staging_path` neither can go wrong. The staged file is in a hidden directory and not under a hidden name, because libraries choose
formats by the file name, and `pathlib`'s `glob("*.nc")` matches hidden files.

### A missing file

The first version supplied a missing file only at the frontier call, so as not to recreate what an archiver has moved away. That was a wrong guess. A program that empties its output directory when it has no
checkpoint, which is idempotent with plain renames, lost every earlier file to one kill, and exited with 0. A recreated file is harmless, so every replayed call now supplies one.

The difficulty is a path that is published repeatedly. The replay supplies its first version, and the later ones must replace that, but never a file of a live call. Only the last option was built.

| Option | Verdict |
|---|---|
| `link` or `RENAME_NOREPLACE` alone | It keeps the oldest version. |
| Remember the supplied paths in memory | A second crash keeps an old version. |
| Log a digest, and compare the destination | The copy of a replay may have other bytes, such as a time stamp. A pause between the comparison and the rename replaces a newer file. |
| Keep the last copy of each path, and link it at the frontier | A checkpoint of the replay would cover files that were never supplied. |
| A marker directory, named by the sequence number, through which each copy is renamed | Chosen. It outlasts a crash, and its own rename or removal fences a slower replay. A live call costs three more lookups. |

The creation of a marker and the first link are two steps. An older version can therefore remain if the file is missing, its path is reused, and two incarnations publish it within those steps. [A marker for each copy](bugs/replay-replaces-newer-publication.md) has since ended that.

## Tests

`examples/test_power_loss.py` puts a whole cluster and its output on a loop device, and shuts that file system down without a writeback. On 0.6.0 it lost
the files before a checkpoint, from step 0, and all 30 files that were written after `finish`.

The fixture first mounted in the namespace of the machine, and a remount sometimes gave `EIO`. The likely cause is another test that had created a mount namespace meanwhile, which
kept the dead superblock alive. It now has a namespace of its own.
