"""Recognizes a `finally` block that runs because of a failure.

`sys.exception` is the same there as in an `except` block, which may be the regular end of a loop.
Only the bytecode differs: every path through the first ends with `RERAISE`.
"""

import dis
import os
import sys
from types import FrameType
from typing import Final

# Each is unconditional.
_JUMP_NAMES: Final = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")


def is_unwinding() -> bool:
    """Return whether this thread is running a `finally` block that a failure has entered."""
    error = sys.exception()
    if error is None or error.__traceback__ is None or not _is_failure(error):
        return False
    # `process replay` frees no log, and its program may be that of a worker.
    if "TUPLELOG_READ_ONLY_REPLAY" in os.environ:
        return False
    # The first entry of a traceback is the frame that has caught the exception.
    return _must_reraise(error.__traceback__.tb_frame)


def _is_failure(error: BaseException) -> bool:
    """The end of an iterator or a generator and the cancellation of a task are no failures."""
    if isinstance(error, SystemExit):
        return error.code not in (None, 0)
    is_end = isinstance(error, StopIteration | StopAsyncIteration)
    return isinstance(error, Exception) and not is_end


def _must_reraise(frame: FrameType) -> bool:
    """Return whether `frame` can reach `RERAISE`, and cannot discard its exception."""
    instructions = list(dis.get_instructions(frame.f_code))
    indexes = {instruction.offset: index for index, instruction in enumerate(instructions)}
    # `f_lasti` may be in the inline cache that follows an instruction.
    pending = [index for offset, index in indexes.items() if offset <= frame.f_lasti][-1:]
    visited, can_reraise = set(), False
    while pending:
        if (index := pending.pop()) in visited or index == len(instructions):
            continue
        visited.add(index)
        name = instructions[index].opname
        if name == "POP_EXCEPT" or name.startswith("RETURN_"):
            return False
        can_reraise |= name == "RERAISE"
        if instructions[index].opcode in dis.hasjrel:
            pending.append(indexes[instructions[index].argval])
        if name not in ("RERAISE", "RAISE_VARARGS", *_JUMP_NAMES):
            pending.append(index + 1)
    return can_reraise
