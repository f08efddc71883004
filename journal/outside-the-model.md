# Faults that are outside the model

**Problem.** Five known wrong answers had an argument that no design can end them, and were to become
[assumptions](../docs/concepts/guarantees.md#assumptions). A model that had not written those arguments attacked each in two ways: with a
design that detects or refuses the case, and with an execution that needs only crashes, pauses and partitions.

Release 0.10.0 has ended most of the two cases of signals: see [the fence](stop-signals.md#the-fence) and [exceptions of handlers](bugs/checkpoint-after-signal.md).

| Case | Verdict |
|---|---|
| A checkpoint omits state, or has addresses | Holds. |
| An exception of a Python signal handler tears the state | **Failed** for two forms that the client can see. Holds for a suppressed exception. |
| A stop signal that no wrapper sees, or a hidden exit status before Linux 6.15 | The signal holds. The exit status **failed**, and [is now reported](stop-signals.md#the-exit-of-a-program) on every kernel. |
| gfortran's undefined `span` | Holds. |
| A sole replica is restored from a live copy | Holds. |
| A virtual machine is resumed from a snapshot | Holds for majority quorums, not for every protocol as was claimed. |
| Directories are restored by hand | Holds, but the assumption must include the former replicas of a shard. |

## An incomplete checkpoint

*Argument.* A correct program that rebuilds its pointers or omitted state passes the same bytes in the same calls.

| Attack | Result |
|---|---|
| Restore every checkpoint in a second process, and compare its calls. | It doubles the computation, repeats output files, and misses a difference that reaches only those files. `process replay` does this on request. |
| Save the address space, as CRIU does. | It ends the omission. But a checkpoint then fits only one executable, so `job update` and `job branch` are lost, and sockets of MPI need their own support. It is another product. |
| A crash alone | It only reveals the omission. The program has broken its contract before. |

## An exception of a signal handler

*Argument.* It can fall between any two updates of the program's state, where no library runs.

That shows that the *exception* is invisible. The *checkpoint* that follows it is a call of the library, which can look at its caller. And
tuplelog itself sends SIGTERM, to a worker that is still assigned, whenever an agent stops. Two programs summed 8 tasks under release 0.6.0,
with one `local stop` and `local start`:

| Program | Result |
|---|---|
| The handler of SIGTERM calls `sys.exit`, and `except SystemExit` saves a checkpoint. | The sum was 7, and `run` exited with 0. |
| The handler of SIGTERM saves a checkpoint itself. | The sum was 7, and `run` exited with 0. |

Both are the usual way to survive a batch system, and the guard covered only `KeyboardInterrupt`. In the first, the exception is being handled at the
checkpoint; in the second, the handler is on the stack. So these two are bugs, and not assumptions.

Once the exception is suppressed, the interpreter keeps no trace of it. `signal.set_wakeup_fd` would show the signal, but `asyncio` replaces that
descriptor, and a signal whose handler only sets a flag looks the same. Such a program is not deterministic between its calls, since its state depends on the
instant of the signal. The same is true of a C or Fortran handler that saves a checkpoint.

## A stop signal that no wrapper sees

*Argument.* The client [wraps](stop-signals.md) the handlers of a worker. That misses a signal that is handled before `open` or before the next scan for a new handler,
and one that `sigwait` or `signalfd` consumes. Linux keeps no trace of a delivered signal, and tells only a tracer of it. So the program then makes the same system calls
as one whose loop has ended by itself. It is also not deterministic, since its calls depend on a flag that it has not passed through `record`.

| Design | Why not |
|---|---|
| The shim traces the worker. | `ptrace` allows one tracer, so debuggers and LeakSanitizer stop working, and containers may forbid it. A signal that `sigwait` takes causes no signal stop either. |
| Poll a `signalfd` from a thread. | It is readable only while the signal is pending, so it races with the delivery. |
| Start the worker with the signals blocked, and forward them. | Every script and child inherits the mask, and a program that has not opened ignores SIGTERM. |
| Export `sigaction` and `sigwait` from the library. | That does not bind in Python, which loads the client late. `LD_PRELOAD` misses static programs and containers. |
| Refuse `finish` if a handler is unwrapped or a signal is blocked. | Such a program could never finish, though it has had no signal. |
| Confirm each `finish` by a replay. | Every worker would repeat its last interval, and Python always has a handler. |

A signal that only a process without a stream handles reaches no client at all.

A wrapper that hides the status of a program after its `finish` was first claimed to be the same kind before Linux 6.15. Only the parent gets that status. `/proc` shows it only until the parent has
reaped the child, and the process connector needs privileges on many of those kernels. An exit handler that tells the shim would take `_exit(0)`, with which every child of `multiprocessing`
ends, for a kill.

A second reader attacked both.

| Attack | Result |
|---|---|
| A stop that tuplelog, a shutdown or Slurm causes | It also signals the shim, so the exit finishes nothing, whatever the program handles. What remains needs a signal to the program alone, which is no crash, pause or partition. |
| SIGKILL of `model` in `model \| tee`, after its `finish` | **This is a plain crash,** and before Linux 6.15 it finishes the worker without the rest of its output. So this half is within the fault model, and rests on the wrapper alone. |
| The rejected exit handler, with a finalizer of `multiprocessing` for its children | By reasoning, it would see that kill on any kernel. It would restart a program that ends with `_exit(0)` in any other way, until its job fails. So the argument is a choice between two breaks, and no proof. It was not built. |
| A signal that the program sends to itself | The opposite error. A Python worker that raised SIGUSR1 for a progress report in each run had its `finish` refused, and was still being restarted after 40 s. The manual says so, but 0.6.0 allowed it. |

## Other failures without a trace

Each leaves what a correct execution leaves, so a refusal would hit that too. The last row is an argument without an experiment. `tools/testbed` has a test of each.

| Failure | The correct execution with the same trace |
|---|---|
| A model that is no `--program-file` is edited during its job. | A script compiles or generates its model in each cycle or at each start, or an interpreter reads a data file that changes. A prototype that scanned the descendants every 0.25 s saw 12 of 12 models that ran for 1 s, 2 of 12 for 0.1 s, and none for 0.01 s. Of a script it saw only `bash`, and a model that is compiled with its day had another digest in each cycle. |
| A rank without a stream fails under `mpiexec \| tee`. | It succeeds. Only its launcher gets its status, and the shell discards that of the launcher. **This failed** for [newer kernels](bugs/pipeline-hides-failed-rank.md). |
| An external process calls `finish` in a `finally` block. | It calls `finish` while it handles the exception that ends its loop, or during `sys.exit(0)`. **This failed:** [their bytecode differs](bugs/finally-finishes-external-process.md). |
| Another machine rewrites a constant marker with `cp -p`. | It runs `chmod` with the same mode while the model writes its next set, which must not be saved. |

A branch and `space upgrade` omit the log of a retired member, as they omit every log. That loses nothing, because the original space keeps it until `job delete`.

## The `span` of a Fortran pointer

*Argument.* The caller computes the wrong elements, and the library receives a valid array.

| Attack | Result |
|---|---|
| Repeat it without tuplelog. | With gfortran 12.2, at `-O0` and `-O2`, `sum(view(2:3, 1))` of `[1, 2, 3, 4]` was 2, and the same section of its target gave 5. |
| tuplelog may itself return an array with an undefined `span`. | A search of the module found no allocation by `reshape`, `pack`, `spread`, `cshift`, `eoshift` or `matmul`. |
| Refuse that compiler. | It would exclude the gfortran of Debian 12, and the program would still compute wrong values. |

## A sole replica from a live copy

*Argument.* One disk is a majority, and the copy equals the disk of a server that crashed at that time.

| Attack | Result |
|---|---|
| Record the mark of the log outside the disk. | Before each acknowledgement, that is a second replica. At intervals, it narrows the window and ends nothing. |
| Let clients carry the newest index that they saw. | They do for their last call. A client that has ended is no witness. |
| Crashes and power losses alone | They lose only unsynced writes, which were not acknowledged. |

## A resumed virtual machine

*Argument.* A replica whose memory and disk go back equals a paused one, which must serve while another is down, "so no crash-tolerant protocol can refuse" it.

The last clause is too strong. With 4 replicas and quorums of 3, any two quorums share two replicas, so one crash and one rollback are tolerated together.
That takes a fourth rack and a third more disk, and a commit would no longer be that of a majority of 3. With 3 replicas, the quorums {A, B} and {B, C} share only B, and the argument holds.

| Attack | Result |
|---|---|
| Compare the elapsed time of two peers, and verify a replica whose clock has stood still. | A hypervisor that advances the clock of its guest defeats it, and safety would depend on clocks. |
| Read the generation id of the virtual machine. | Not every hypervisor has one, and Linux's `vmgenid` driver consumes it for its random generator. A notification would race with the first vote. |
| Pauses alone | SIGSTOP and a suspended machine keep their state. A rollback takes an operator. |

The second fault need not be a crash: it suffices that the replica that knows better is cut off for one election.

## Directories that are restored by hand

*Argument.* Older contents on a majority of a shard's disks destroy acknowledged writes, and equal a cluster that stopped at the time of the copy.

| Attack | Result |
|---|---|
| Store the inode and birth time of the directory, and refuse a majority of copies. | It reveals `tar` and `cp` to a new directory, but no snapshot of a file system or a volume, and it refuses a cluster that was moved with `rsync`. It would be one more partial rule. |
| Restore no current replica. | **This breaks the wording.** A shard has moved from {A, B, C} to {D, E, F}, and A, B and C are restored. No disk of the shard is overwritten, and both sets serve. They are a majority of an *earlier* membership, so the assumption must name those too. |
| Return former replicas with intact disks. | Each has the membership change that follows its last entry, or is outvoted by one that has. This is a plain crash, which the simulator covers. |

`restore` gives the copy a new cluster id, so neither set can reach the other.
