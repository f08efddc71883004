# `finish` in a `finally` block freed the log of an external process that had failed

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** A Python program ran its loop in `try`, and called `finish` in `finally`. An exception ended it, and the next run got `AlreadyFinished`, without the tuples that it had taken.

**Cause.** C++ and Rust refuse `finish` while the stack unwinds. Python has no such state: `sys.exception` is the same in a `finally` block as in the `except` block that regularly ends a loop.
The two were thought to be indistinguishable.

**Fix.** Their bytecode differs. `finish` follows every path from the current instruction of the frame that has caught the exception, and is refused if one reaches `RERAISE` and none
`POP_EXCEPT`. That needs no source file. A worker is exempt, because its exit code decides. So are `StopIteration`, `GeneratorExit`, a cancelled task, `sys.exit(0)`, and a handle that such a block has opened.
The first version remembered the exception at the open instead, whose traceback would have kept the handle and its callers alive for ever.

**Rejected.** A `finish` that only warns would return without a durable last checkpoint. A refusal only if no caller catches the exception would spare the program below, but also each that logs its errors in `main`.

**What remains.** The callback of an `ExitStack` and an `__exit__` method may suppress the exception, so their `finish` is accepted. So is one in a handler within the `finally` block. Only Python 3.11 was run.

**Cost.** A program whose caller catches the exception, such as a timeout that passes through `finally: process.finish()`, now gets `ConfigurationError` instead. The manual has always required a `finish` only on success.
The client imports `dis`.

**Tests.** `tools/testbed/regressions/test_unwinding.py`, with 5 failures and 13 right programs.
