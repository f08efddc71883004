"""Recognizes the exceptions that signal handlers raise."""

import functools
import signal
import sys
import traceback
from types import FrameType


def find_keyboard_interrupt() -> KeyboardInterrupt | None:
    """Return the KeyboardInterrupt that this thread is handling, or that led to its exception."""
    error, visited_ids = sys.exception(), set()
    while error is not None and id(error) not in visited_ids:
        if isinstance(error, KeyboardInterrupt):
            return error
        visited_ids.add(id(error))
        error = error.__context__
    return None


def is_from_signal_handler(error: BaseException) -> bool:
    """Return whether `error` has passed through a signal handler."""
    codes = {_get_code(signal.getsignal(number)) for number in signal.valid_signals()}
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    return any(frame.f_code in codes or _has_interrupted_frame(frame) for frame in frames)


def _get_code(handler: object) -> object:
    while isinstance(handler, functools.partial):
        handler = handler.func
    return getattr(handler, "__code__", None)


def _has_interrupted_frame(frame: FrameType) -> bool:
    """A handler, which may have replaced itself, gets the frame that it interrupts."""
    groups = (value if type(value) is tuple else (value,) for value in frame.f_locals.values())
    arguments = (argument for group in groups for argument in group)
    return frame.f_back is not None and any(argument is frame.f_back for argument in arguments)
