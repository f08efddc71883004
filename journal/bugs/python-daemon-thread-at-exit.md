# A daemon thread in a call aborted the exit of Python

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** On Python 3.11, 20 of 40 runs ended with SIGABRT while a daemon thread copied arrays for a checkpoint.

**Cause.** Before 3.14, a thread that asks for the GIL during the exit calls `pthread_exit`. That unwinding aborts in a frame of Rust. PyO3 guards only
the places where Rust itself takes the GIL, but any Python code below a call can release and request it.

**Fix.** Each thread that makes a call registers a cleanup handler with `_pthread_cleanup_push`, which blocks it if the interpreter is exiting, as 3.14
does. Its buffer is on the heap, because glibc runs such a handler before it unwinds the first frame. That order is a property of glibc's
implementation, which the test checks.

**Rejected.** Moving the helpers into a Python wrapper leaves the program's own code below Rust: generators, `__fspath__`, streams, logging
handlers and destructors. An exit handler that waits for calls would hang on a generator that blocks.

**Cost.** 32 bytes for each thread that has made a call, which are never freed.

**Test.** `test_interpreter_exits_while_a_daemon_thread_runs_python_code_in_a_call` in `bindings/python/tests/test_interpreter.py`.
