# A thread on a further handle kept a crashed worker from its restart

**Found by** a model that tested the language bindings, and did not write them.

**How it showed.** The main thread of a Python worker raised an exception, or called `suspend` in a running job. The interpreter
then joined a thread that waited for a tuple of the main thread, and the job hung.

**Cause.** A worker is restarted only when it exits, and nothing told its further handles that the own one had ended.

**Fix.** From 20 s after the crash or the `suspend` of the own handle, each call of a further handle fails, unless the own
process has been opened again. Failing them at once would break a program that reopens after an error, and threads that save their
checkpoints after the `suspend`. Killing the worker would cut off threads that write files.

**Test.** `worker_whose_own_handle_has_crashed_is_restarted_although_a_thread_waits`.

**Cost.** Such a recovery starts 20 s late. A thread that is in a call 20 s after the `suspend` loses its unflushed checkpoint, and replays more.

**Without `with`,** the library did not learn of the exception, and the job still hung. The Python package now checks `sys.last_value` before the interpreter
joins its threads, and starts the same 20 s unless the own handle has finished. That needs the private `threading._register_atexit`: `atexit` runs after the join, and
a program may replace `sys.excepthook`. The test is `test_uncaught_exception_restarts_a_worker_whose_thread_waits`.
A model that tested this fix found that a thread of a `ThreadPoolExecutor` still hung the job: `concurrent.futures` imports its module lazily, so its hook was
registered later, ran earlier, and joined the thread. The package now imports that module first.

**Failed attempt for `sys.exit`.** No hook gets an uncaught `SystemExit`, so the package wrapped `sys.exit`, and attached an object to the exception whose destructor
reported the crash. That restarted the plain case, but not `raise SystemExit`. A model that tested it found that a coroutine keeps the exception alive, and that the
wrapper bound as a method in a class, which broke a working program. It was reverted.

**The fix for `sys.exit`** narrows the interface instead. That exit looks like a main thread that leaves the work to its threads, so the main thread may no longer end
before a stream that it has opened is finished. That also covers a main thread that simply omits its `finish`. The last instruction of its outermost frame would tell an exception
from a return, but not `sys.exit(0)` from a failure, and depends on the bytecode.

**Limits.** The library cannot end a thread that waits for something else.

**A regression,** found by a model that tested this fix: a child that was forked between the crash of the own handle and its reopening inherited the
timeout, and lost its handles after 20 s. The timeout now applies only in the process that started it.
