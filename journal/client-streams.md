# Streams in the client

## Problem

A worker could open any number of further handles. The client kept 787 lines to guess, from crash records, timers and a
shared file, which of them had failed or finished. Two scripts also showed that a `finish` could destroy the only checkpoint of a
run: that of an inspecting script, and that of a worker whose SIGTERM handler only set a flag.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does the client know the worker's own name? | The agent sets `TUPLELOG_WORKER_SPACE` and `TUPLELOG_WORKER_NAME`. | Comparing with `TUPLELOG_PROCESS`, the first version. `TUPLELOG_PROCESS=other ./tool` then opened the worker's own stream under a false name, because that open carries only the assignment. One variable with two lines breaks wrappers that forward `env` line by line. |
| An external open in a standby | It ends the standby, as an open in a second cluster did. | Allowing it fences the external handle of the live original. An error can be caught, and the standby is then promoted without that work. Waiting for the promotion never ends if the open precedes the replay. |
| An external open under `process replay` | Refused, unless it is read-only. | Replaying its log too: the end of that log ends the program before the end of the worker's, and a new name has no log. |
| When does a replay of several streams end? | Each stream reports its frontier to the result file. One that reaches the end of its log waits until all have, or one has failed. | The stall timeout of 30 s that further handles had. It is not needed: a logged call depends only on completed calls, and the count is declared. A `finish` at the end of a log must return, because other streams may have logged calls that depend on what follows it. |
| `is_checkpoint_due` on another stream than 0 | `ValueError` in Python. Rust, C and Fortran return a bare bool, so there it fails the handle. | Returning false: stream 0 saves its part, no other does, and the job runs without any checkpoint. |
| New options in C | Three functions. | New fields in `tuplelog_options`: a program built with the old header would pass a shorter struct to the new library. |

The first test of two streams on one thread hung in its recovery: `finish` waited for the replay barrier, but it is not logged, so a logged call
of another stream can depend on it. Joining a thread and then putting its result is enough. One of several streams now finishes behind the barrier.

## Who may finish

Exit code 0, the shim's refusal of a second opener, and the control shard's refusal of an open without an assignment close most of
it. Three cases still finished a process whose program was failing, and the client now refuses each, since it can see them exactly:

- `finish` in a destructor during a C++ exception or a Rust panic, followed by a `catch` that exits with 0.
- `finish` or `checkpoint` in a Python signal handler, or while its exception is handled. With a SIGTERM handler that calls `sys.exit`
  and a checkpoint in `except SystemExit`, 0.6.0 summed 7 of 8 tasks and exited with 0.
- `finish` in `atexit` after an uncaught Python exception, which matters for an external process.

A running handler is recognized by its code object and by the interrupted frame among its arguments. The code object alone would
refuse a function that is also called normally. Reading the arguments of every frame would keep a stale copy of the program's arrays alive
in Python 3.11.

What remains cannot be told from success: a program that hides its failure, calls `finish` and exits with 0; and any `finish` of an
external process, whose exit nothing observes. [Signals and refused opens](stop-signals.md) were closed later.
