"""Reports an exception that has ended the main thread, before the other threads are joined."""

import contextlib
import importlib
import sys
import threading

from tuplelog._native import record_program_crash


def report_uncaught_exception() -> None:
    # The interpreter sets it whatever `sys.excepthook` is.
    if getattr(sys, "last_value", None) is not None:
        record_program_crash()


def register_shutdown_hook() -> None:
    # The functions of `atexit` run after the join. This fails if the shutdown has begun.
    with contextlib.suppress(AttributeError, RuntimeError):
        # The hooks run in reverse order, and that of this module joins the threads of executors.
        importlib.import_module("concurrent.futures.thread")
        threading._register_atexit(report_uncaught_exception)  # type: ignore[attr-defined]
