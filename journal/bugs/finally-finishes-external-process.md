# `finish` in a `finally` block freed the log of an external process that had failed

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** A Python program ran its loop in `try`, and called `finish` in `finally`. An exception ended it, and the next run got `AlreadyFinished`, without the tuples that it had taken.

**Cause.** C++ and Rust refuse `finish` while the stack unwinds. Python has no such state: `sys.exception` is the same in a `finally` block as in the `except` block that regularly ends a loop.
The two were thought to be indistinguishable.

**Fix.** Their bytecode differs. `finish` follows every path from the current instruction of the frame that has caught the exception, and is refused if one reaches `RERAISE` and none
`POP_EXCEPT`. That needs no source file. A worker is exempt, because its exit code decides. So are `StopIteration`, `GeneratorExit`, a cancelled task, `sys.exit(0)`, and a handle that such a block has opened.
The first version remembered the exception at the open instead, whose traceback would have kept the handle and its callers alive for ever.

**Rejected.** A `finish` that only warns would return without a durable last checkpoint. A refusal only if no caller catches the exception would spare the program below, but also each that logs its errors in `main`.

**What remains.** The callback of an `ExitStack` and an `__exit__` method may suppress the exception, so their `finish` is accepted. So is one in a handler within the `finally` block.

**Cost.** A program whose caller catches the exception, such as a timeout that passes through `finally: process.finish()`, now gets `ConfigurationError` instead. The manual has always required a `finish` only on success.
The client imports `dis`.

**Tests.** `tools/testbed/regressions/test_unwinding.py`, with 9 failures and 16 right programs.

## The wrong frame

**Found by** a tester of that fix. A right `finish` in an `except` block was refused while another task, which had awaited the same future, was in its `finally` block.
A wrong one was accepted after a callee had caught the same exception again. A handle that was opened in an `except` block within the `finally` block was refused.

**Cause.** The frame came from `__traceback__`, which names the last frame that has caught that object, in any task or thread. The open looked only at the innermost handler.

**Fix.** The frame is the innermost one on the calling stack that is in a handler, by its exception table. The open looks at every handler on the stack.

**What remains.** The tester also showed five accepted failures that the manual denied. Each has the bytecode or the exception of a right program, so the manual now lists them.

| Accepted failure | The right program |
|---|---|
| The `finally` block ends with `raise SystemExit(1)`. | An `except` block that finishes and raises. Neither reaches `RERAISE`. |
| It has a `return` that is not taken. | The `return` is taken, after the `finish`. |
| It awaits `to_thread(process.finish)`. | Another task finishes in that thread, which has no exception. |
| Its task is cancelled because another has failed. | A server is cancelled at its regular end. |
| The consumer of its generator raises. | The consumer leaves its loop. Both cause `GeneratorExit`. |

So no test of the caller's state can separate these pairs. One fix is left to try, also for an exit handler of C: postpone such a `finish` until the exit status of the OS process is known.
It would return before its last checkpoint is final, and a long-lived program would hold its log until it exits.

**Tests.** Seven more programs in `test_unwinding.py`, four of which failed before. `test_cleanup_after_a_failure_finishes_no_external_process` is expected to fail.
