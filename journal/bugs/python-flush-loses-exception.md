# The flush of a Python checkpoint lost the exception of a signal handler

A known issue of 0.3.0, recorded by a model.

**How it showed.** A handler raised `ValueError`, `AttributeError` or `OSError` while `checkpoint` or `finish` flushed `sys.stdout`. The call went on, and the
program never saw the exception.

**Cause.** A closed, missing or full stream must not fail the call, and its errors were recognized by their types alone.

**Fix.** Such an exception is raised if its traceback has a signal handler: the code of one that is installed before or after the flush, or a frame that holds the frame it interrupted.

**Rejected.** Any traceback would also count the errors of a stream that is written in Python. A second flush, to see whether the error repeats, can block again.

**Failed attempt.** Listing the handlers only after the exception missed one that had both replaced itself and deleted its arguments.

**Limit.** An exception of `PyThreadState_SetAsyncExc` of those types is not recognized.

**Tests.** `test_flush_raises_the_exception_of_a_signal_handler` and `test_flush_raises_the_exception_of_a_signal_handler_that_replaces_itself`, in `bindings/python/tests/test_interrupts.py`.
