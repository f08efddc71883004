# The pinned program

## Problem

Editing a script and killing one worker gave a finished job with results of both versions. The replay notices only a change that alters a
logged call, and the hold that followed a crash had timers. Editing an imported module is the common form, so the main file is not enough.

## Design

A `CheckProgram` request precedes the open of each stream. It has the main file and one digest of the list of the other files. The control
shard keeps, for each group, the main file of each stream, the union of the lists, and the digests of the lists that it has accepted. A stop of
the job clears that.

| Question | Choice | Rejected |
|---|---|---|
| Part of the open? | A request of its own. A known program costs one round trip and no commit, and a standby uses the same request. | A field of the open: every retry would carry the list, and a standby does not open. |
| One digest for the whole program? | Only as a cache key. Files are compared by name, and new ones are added. | Ranks and restored incarnations import different modules. |
| Names | The role for the main file, the module name, the file name of a library. | Paths differ between machines. File names of extension modules collide between packages. |
| A list for each stream index? | One for each main file of a group. | 64 streams would store 64 equal lists. |
| Spawned workers | By the path of the main file, within the group of the parent. | By group: they run different programs. By command: the arguments differ. By worker: a late one runs the edit. |
| 6,400 first opens at once | The leader asks one worker for a new list, and answers `Busy` to the others. | Asking all: at about 50 bytes for each of 1,000 modules, that is 300 MB by calculation. |
| `python -c` | A constant digest: the code is a part of the command. | Hashing the code refuses a wrapper that inserts the rank. |

## Hashing what was loaded

- The build id is read from memory, so it describes the loaded file at no cost. An executable without one is read through `/proc/self/exe`.
- Hashing the loaded segments instead misses initialized data, which the program has changed by then.
- Python does not keep the source of a module, and a `.pyc` is shared with workers that started later. So a file whose change time is after
  the start of the OS process is refused, and the restart loads it again.
- Linux does not record the time of an `exec`, only that of the `fork`. A wrapper that copies a script and then calls `exec` looks like an edit,
  and so does a library that generates a module. Files in a directory of `TMPDIR` that is newer than the process are therefore trusted.
- That still refused unchanged programs for ever. `bash -c 'cp a.py b.py; python b.py'` calls `exec` by itself, and the change time of a file server or an
  image can be in the future. (A future *modification* time never mattered.) Trusting every future time would also trust a real edit on a server that is
  seconds ahead. Instead a refusal records the digests of all such files in the directory of the agent, and contents that were recorded before the start of a
  process are accepted. That costs one failure for each version and machine. It misses an edit that is reverted to recorded contents between a load and the open.
- A tester ran `python -m mpi4py model.py` and `python -m cProfile model.py`, and mixed two versions. The first has a relative `__file__`, which was dropped, and the second
  is in no module. Relative paths are now resolved, and the files on the stacks of all threads are added. A library that is compiled into a new temporary directory has that
  directory in its build id, so every restart was a `ProgramChanged`. It is no longer pinned; its generator is.
- Not detected: an edit just after the start, on a file server whose clock is behind.
- Not detected: a directory or a symbolic link in the path of a module that is swapped between the import and the open, for a file that is older than the process.

## After the open

| Question | Choice | Rejected |
|---|---|---|
| When is a declared file compared? | Under `exec` before each call, since a script starts its model again in each cycle. Otherwise at each checkpoint and `finish`. A new inode or change time causes a hash. | At each call of a linked client: a `stat` for each file on the hot path. |
| The main script? | Only under `exec`, and only after an edit in place, because a shell reads it while it runs. | Every loaded file: an edit for the next experiment would fail a job that never reads it again. |
| When is a late module pinned? | Before the next call, if the length of `sys.modules` has changed. A library is pinned then too, or at the next checkpoint or `finish`. | Inside the import: it would block on the cluster while it holds the lock of the module. |
| Under which name? | Its path | The module name: the manual tells members to load the files that differ after the open. |
| Which version was loaded? | A finder records when each import began. A file that changed later fails the worker before its next call, and the restart loads it again. For a source file that is under an hour old, the finder keeps the contents, so that it [may be written again](bugs/regenerated-module-restarted-workers.md). | The start of the OS process, as at the open: each module that the program generates would cost a failure. |
| Generated code | Not pinned in `TMPDIR`, in a new directory of that, in an [old one](bugs/generated-code-in-old-directory-is-pinned.md) if the file is new, or below a directory with `cache` in its name | Pinning it: compilers of kernels write other bytes at each start or on each machine. |
| Which connection? | One of its own, for each check with a new file | The session: it may be in an exchange. |

Only a tracer could see a model or a wrapper that is neither loaded nor declared. An interpreter does not keep a script from standard input.

## Cost

Identification alone, in a debug build on a heavily loaded machine with a warm page cache. The first process of a machine fills the cache of files
of 1 MiB or more in the directory of the agent; the others wait for its lock.

| Imports | Modules | First process | Later processes |
|---|---|---|---|
| none | 87 | 1.1 MB read | 1.5 to 1.7 ms, 1.1 MB |
| NumPy | 191 | 21 ms, 29 MB | 3.5 to 4.2 ms, 3.5 MB |
| and three SciPy packages (NumPy's libraries were cached) | 715 | 51 ms, 20 MB | 14 to 19 ms, 13 MB |
| and JAX (SciPy's were cached) | 1,043 | 163 ms, 372 MB | 27 ms, 21 MB |

The guess that build ids would cover every large library was wrong: 350 MB of JAX's have none, so the cache is needed.

The whole `open` of the first worker of a job, which also commits the pin, in four alternating runs on three servers. 0.6.0 is a release build and the new
one a debug build, on four cores of a machine with a load of about 60.

| Imports | 0.6.0 | With the check |
|---|---|---|
| none | 7.9, 5.6, 5.7, 6.3 ms | 8.6, 10.3, 12.8, 10.9 ms |
| JAX and SciPy | 6.1, 17.4, 6.2, 10.0 ms | 300 (empty cache), 43, 36, 41 ms |
