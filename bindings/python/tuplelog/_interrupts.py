"""Recognizes signal handlers, and the exceptions that they raise."""

import _signal  # type: ignore[import-not-found]
import functools
import sys
import threading
import traceback
from types import FrameType

_SIGNAL_NUMBERS: set[int] = _signal.valid_signals()
# Those of earlier checks, because a handler may replace itself.
_HANDLER_CODES: set[object] = set()


def find_interrupt() -> BaseException | FrameType | None:
    """Return the running signal handler, or the exception of one that this thread is handling."""
    _HANDLER_CODES.update(map(_get_code, filter(callable, list_signal_handlers())))
    error, visited_ids = sys.exception(), set()
    while error is not None and id(error) not in visited_ids:
        if isinstance(error, KeyboardInterrupt) or is_from_signal_handler(error, []):
            return error
        visited_ids.add(id(error))
        error = error.__context__
    # Reading the variables of every frame would keep their values alive.
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    handler_frames = (frame for frame in frames if frame.f_code in _HANDLER_CODES)
    return next(filter(_has_interrupted_frame, handler_frames), None)


def has_program_failed() -> bool:
    """Return whether an exception has ended the main thread, so that the interpreter is exiting."""
    return not threading.main_thread().is_alive() and hasattr(sys, "last_value")


def list_signal_handlers() -> list[object]:
    """Return the handler of each signal, without the slow conversions of `signal.getsignal`."""
    return list(map(_signal.getsignal, _SIGNAL_NUMBERS))


def is_from_signal_handler(error: BaseException, earlier_handlers: list[object]) -> bool:
    """Return whether `error` has passed through a current or an earlier signal handler."""
    codes = {_get_code(handler) for handler in earlier_handlers + list_signal_handlers()}
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    return any(frame.f_code in codes or _has_interrupted_frame(frame) for frame in frames)


def _get_code(handler: object) -> object:
    while isinstance(handler, functools.partial):
        handler = handler.func
    if callable(handler) and not hasattr(handler, "__code__"):
        handler = type(handler).__call__
    return getattr(handler, "__code__", None)


def _has_interrupted_frame(frame: FrameType) -> bool:
    """A handler, which may have replaced itself, gets the frame that it interrupts."""
    groups = (value if type(value) is tuple else (value,) for value in frame.f_locals.values())
    arguments = (argument for group in groups for argument in group)
    return frame.f_back is not None and any(argument is frame.f_back for argument in arguments)
