"""Ends a worker whose main thread has failed, before the interpreter joins the other streams.

Their threads may wait for ever, and the exit code is 1 whatever they do.
"""

import contextlib
import importlib
import os
import sys
import threading


def exit_after_uncaught_exception() -> None:
    # The interpreter sets `last_value` whatever `sys.excepthook` is.
    has_other_threads = sum(not thread.daemon for thread in threading.enumerate()) > 1
    if hasattr(sys, "last_value") and has_other_threads:
        with contextlib.suppress(AttributeError, OSError, ValueError):
            sys.stdout.flush()
        os._exit(1)


def register_shutdown_hook() -> None:
    if os.environ.get("TUPLELOG_STREAM_COUNT", "1") in ("0", "1"):
        return
    # The functions of `atexit` run after the join. This fails if the shutdown has begun.
    with contextlib.suppress(AttributeError, RuntimeError):
        # The hooks run in reverse order, and that of this module joins the threads of executors.
        importlib.import_module("concurrent.futures.thread")
        threading._register_atexit(exit_after_uncaught_exception)  # type: ignore[attr-defined]
