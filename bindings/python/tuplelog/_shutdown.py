"""Reports an exception that has ended the main thread, before the other threads are joined."""

import contextlib
import functools
import importlib
import os
import sys
import threading
from typing import NoReturn

from tuplelog._native import record_program_crash


def report_uncaught_exception() -> None:
    # The interpreter sets it whatever `sys.excepthook` is.
    if getattr(sys, "last_value", None) is not None:
        record_program_crash()


class FailedExitReporter:
    """An attribute of a `SystemExit`, which reports a crash if no code has caught that."""

    def __del__(self) -> None:
        # The interpreter frees an uncaught `SystemExit` outside any frame, before the join.
        if (
            not sys.is_finalizing()
            and sys._getframe().f_back is None
            and threading.get_ident() == threading.main_thread().ident
        ):
            record_program_crash()


def wrap_sys_exit() -> None:
    """Observe `sys.exit`, because no hook of the interpreter gets an uncaught `SystemExit`."""
    original_exit = sys.exit

    @functools.wraps(original_exit)
    def exit_interpreter(*arguments: str | int | None) -> NoReturn:
        try:
            original_exit(*arguments)
        except SystemExit as error:
            # After status 0, the other threads may still do the work of the process.
            if error.code is not None and not (isinstance(error.code, int) and error.code == 0):
                vars(error)["_tuplelog_reporter"] = FailedExitReporter()
            raise

    sys.exit = exit_interpreter


def register_shutdown_hook() -> None:
    if "TUPLELOG_ASSIGNMENT" in os.environ:
        wrap_sys_exit()
    # The functions of `atexit` run after the join. This fails if the shutdown has begun.
    with contextlib.suppress(AttributeError, RuntimeError):
        # The hooks run in reverse order, and that of this module joins the threads of executors.
        importlib.import_module("concurrent.futures.thread")
        threading._register_atexit(report_uncaught_exception)  # type: ignore[attr-defined]
