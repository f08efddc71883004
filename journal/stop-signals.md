# Exit code 0 with missing work

## Problem

A worker finishes by `finish` and exit code 0. Three plain programs gave both with work missing:

- A handler sets a flag at SIGTERM, and the loop ends. The shim saw only the signals that reached it too, so not `kill PID`, earlyoom, `timeout` or `mpiexec`.
- A thread or child dies of a refused open, as every further handle of 0.6.0 does, and the main thread finishes.
- `model | tee log` or `model &` hides what happens to the program after its `finish`.

## Signals

This section is the design of release 0.7.0. [The fence](#the-fence) has replaced its scans as the main way, and its leave to checkpoint.

The client replaces each handler of a stop signal by a wrapper. The designs that were rejected are in [outside the model](outside-the-model.md#a-stop-signal-that-no-wrapper-sees).

| Question | Choice | Rejected |
|---|---|---|
| One wrapper, or several? | 16, each bound to one handler for ever. | One with a variable target. A program that saves the old handler and calls it from a new one would recurse, and one that installs it again would get the wrong target. |
| When to look for new handlers? | At `open`, at `finish`, and whenever the session is polled or asked `is_checkpoint_due`: the first 64 times, and then at most each millisecond. Lease renewals poll it while the program computes. | Only at `open`: most programs install theirs inside the `with` block. Always: seven system calls for each call. |
| What does `finish` do? | It fails. | Letting it succeed, with a restart at the exit. The program would write partial results, a script would run its next stage, and in a replay it would be a `Divergence`. |
| A signal after `finish` | The wrapper sends a prepared message to the shim, on a connection of its own. | The connection of the stream, which may be closed, or waiting for a reply. `kill` of the shim fails across PID namespaces. |
| Which signals? | The seven that the shim already had. | SIGTERM, SIGINT and SIGHUP, the first version. `sbatch --signal=USR1` and `ulimit -t` end loops in the same way. The price is that a program that handles SIGUSR1 at every start never finishes. |
| External processes | Unchanged. | Nothing restarts them, and "run until SIGTERM, then finish" is a correct program. |

The guess that this would make Python's code redundant was wrong. That refuses a *checkpoint* of a torn state, also in an external process, and must allow one after
a handler that only sets a flag. Its counter of SIGINT now looks through the wrapper.

The best of 10 batches, in three alternating runs of debug builds on four cores of a machine with a load of 90:

| From Python | Before | With the scan |
|---|---|---|
| `is_checkpoint_due` | 313, 200, 312 ns | 252, 239, 238 ns |
| A put and a take | 3.5, 2.4, 2.1 ms | 2.8, 2.9, 2.0 ms |

The load hides any difference. By construction, a poll costs one more read of the clock, after its request has been sent.

## The exit of a program

| Design | Result |
|---|---|
| The shim opens a pidfd at each `finish`, and reads the exit status from it. | Built first, and exact. But it needs Linux 6.15, which few clusters have. |
| Each program reports its exit, and one without a report has failed (chosen). | It works on every kernel, and also covers a program that still runs when its command exits. `_exit` or `exec` after `finish`, below a wrapper, now fails the job. |

The report comes from an `on_exit` handler that a destructor of the library registers, so that it [follows every other destructor and the last flush](bugs/kill-during-last-flush.md). Children of `multiprocessing` end with `os._exit`, which the Python client replaces at `finish`. A finalizer of
`multiprocessing` would not get the exit code.

`with multiprocessing.Pool()` ends with SIGTERM to children whose work is complete, so such a worker would never finish. At its `finish`, a child without a handler gets one that reports a regular
end if the sender is its parent, and then dies as before.

A signal that a worker sends to itself is a stop too. Its sender is known only with `SA_SIGINFO`, and a wrapper that relied on that flag would read a wild pointer when a program calls it as a plain
handler. A watchdog thread also stops its program that way.

## Refused opens

The client reports a `Configuration` or `AlreadyFinished` error of the open of a stream to the shim, and exit code 0 is then a failure. It cannot know whether the program has handled the
error, so a caught one counts too. A deadline or an interrupt does not, because a retry may succeed. Failing the worker at once would lose the message of the program, and gain nothing.

So three programs with complete work never finish: one that handles SIGUSR1 in each run, one that catches a refused open, and one that ends with `_exit` below a wrapper. Each leaves the trace of a loss above,
and only a declaration could tell them apart. `test_complete_work_finishes_its_job` is expected to fail for all three.

## The fence

Release 0.9.0 refused only `finish` after a stop signal. Testers then showed a checkpoint of half-updated state, a put of a forecast that had ended early, and a
signal that no wrapper saw. One rule replaces those cases: **every stream of a worker is fenced before any part of it handles a stop signal.**

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What is refused? | Every call, checkpoint and `finish`, in `check_incarnation`, which precedes each. | Only checkpoints in a handler or after its exception. A flag can also end an inner loop, and the put of its result looks like any other. |
| When do other OS processes learn of it? | The wrapper blocks until the shim has fenced all streams, on every machine. | The report without a reply. The handler's flag can reach rank 0 through MPI before the shim has read it. |
| When is a handler wrapped? | When it is installed. The client exports `signal`, `sigaction` and the `sigwait` family, and replaces those of Python's `_signal`. The scans stay for native code in Python. | Refusing an open that finds an unseen handler. That refuses every program that imports a library with handlers before `tuplelog`. |
| Which processes without a stream count? | The command, the ancestors of programs, and MPI ranks, which the shim recognizes by `PMI_RANK` or `PMIX_RANK`. | All. A script that ends its own monitor with SIGTERM would never finish. |
| A signal that `sigwait` takes from the program itself | It does not count. | That is the usual way to end the waiting thread. |
| A fenced worker that does not exit | It is killed after 5 s, as when its agent stops. | Waiting for its next call. It may be blocked in MPI, and its work is lost anyway. |
| The kill of a further machine of a gang | It waits up to 0.5 s for the fence. | Waiting for the fence itself, which a lost machine never answers. |

The price is that a handler which only sets a flag can no longer save a last checkpoint, so the successor replays from the previous one.

## What remains

Linux keeps no trace of a delivered signal, so one that is handled where the client is not loaded [stays invisible](outside-the-model.md#a-stop-signal-that-no-wrapper-sees).
The main case is a `kill` of a model under `exec` that then exits with 0. A stop by tuplelog, Slurm or a shutdown also reaches the shim or `exec`, and is seen.

A prototype of a preloaded library wrapped the handlers of every process. `strace` stood in for a tracer. Neither was adopted:

| Attempt | Result |
|---|---|
| Preload, and count every stop signal | It saw 50 of 50 signals to a dynamic model, and none to a static one. By reasoning, a script that ends a monitor with a handler would never finish, nor would a runtime that signals its own threads. |
| Preload, and count only senders outside the worker | `/bin/kill` had already exited when the handler ran, in 3 of 50 runs, and in 42 of 50 beside six busy loops on three cores. A user's `pkill model` then looks like the script's `pkill monitor`. |
| Either, for programs that get no signal | A model with AddressSanitizer exited with 1 at its start, unless an option is set. `mpiexec` passed `LD_PRELOAD` to another host. Where the file is missing, each process prints an error, and another user may be able to create it there. |
| Trace the processes of the script | LeakSanitizer failed a correct model at its exit. Debuggers and set-user-ID launchers would stop working too. |
| Read `/proc`, or filter `rt_sigreturn` with seccomp | By reasoning: a signal is pending only until its delivery, and a filter needs `no_new_privs`, which disables those launchers. |

A preload that counts only live senders would cover a shell's `kill`, `top` and earlyoom, without false stops. It needs a trusted library at one path on every machine and in every container, which a
single executable cannot provide. A script can compare the end time of its model instead.

The preload and the tracer are the attempts that failed. A `perf_event_open` on the tracepoint `signal:signal_generate` is left to try. It would name the sender when the signal is sent, also for a static model, but only
an agent with `CAP_PERFMON` and access to tracefs could use it.
