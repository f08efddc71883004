# The flush of a Python checkpoint lost the exception of a signal handler

A known issue of 0.3.0, recorded by a model.

**How it showed.** A handler raised `ValueError`, `AttributeError` or `OSError` while `checkpoint` or `finish` flushed `sys.stdout`. The call went on, and the
program never saw the exception.

**Cause.** A closed, missing or full stream must not fail the call, and its errors were recognized by their types alone.

**Fix.** Such an exception is raised if its traceback has a signal handler: the code of an installed one, or a frame that holds the frame it interrupted.

**Rejected.** Any traceback would also count the errors of a stream that is written in Python. A second flush, to see whether the error repeats, can block again.

**Limit.** A handler that has both replaced itself and deleted its arguments is not recognized, nor is an exception of `PyThreadState_SetAsyncExc` of those types.

**Test.** `test_flush_raises_the_exception_of_a_signal_handler` in `bindings/python/tests/test_interrupts.py`.
