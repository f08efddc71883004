"""Ends a worker whose main thread has failed, before the interpreter joins the other streams.

Their threads may wait for ever, and the exit code is 1 whatever they do.
"""

import contextlib
import importlib
import os
import sys
import threading
from typing import Final

# The streams that the main thread has opened, and that have neither finished nor suspended.
_MAIN_THREAD_STREAMS: Final[set[int]] = set()
os.register_at_fork(after_in_child=_MAIN_THREAD_STREAMS.clear)


def record_open(stream_index: int) -> None:
    if threading.current_thread() is threading.main_thread():
        _MAIN_THREAD_STREAMS.add(stream_index)


def record_end(stream_index: int) -> None:
    _MAIN_THREAD_STREAMS.discard(stream_index)


def exit_if_main_thread_failed() -> None:
    if sum(not thread.daemon for thread in threading.enumerate()) <= 1:
        return
    # The interpreter sets `last_value` whatever `sys.excepthook` is. No hook gets a `SystemExit`.
    if not hasattr(sys, "last_value"):
        if not (indexes := sorted(_MAIN_THREAD_STREAMS)):
            return
        message = (
            f"tuplelog: the main thread has ended before the finish of the streams {indexes} that "
            "it opened; join the threads that use them, or open them in those threads\n"
        )
        with contextlib.suppress(OSError):
            os.write(2, message.encode())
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
        threading._register_atexit(exit_if_main_thread_failed)  # type: ignore[attr-defined]
