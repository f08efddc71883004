"""Recognizes a `finally` block that runs because of a failure.

`sys.exception` is the same there as in an `except` block, which may be the regular end of a loop.
Only the bytecode differs: every path through the first ends with `RERAISE`.

A *handler* is either kind of block, or the exit of a `with` block, that an exception has entered.
"""

import dis
import os
import sys
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any, Final

# Each is unconditional.
_JUMP_NAMES: Final = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")


def is_unwinding() -> bool:
    """Return whether the innermost handler of this thread must re-raise a failure."""
    # `process replay` frees no log, and its program may be that of a worker.
    if not _is_failure(sys.exception()) or "TUPLELOG_READ_ONLY_REPLAY" in os.environ:
        return False
    # `__traceback__` does not identify that frame: each task that awaits a future overwrites it.
    frame = next(_iterate_handling_frames(), None)
    names = _find_reachable_opnames(frame) if frame else set()
    return "RERAISE" in names and "POP_EXCEPT" not in names


def is_within_cleanup() -> bool:
    """Return whether this thread handles a failure, and a handler at any depth can re-raise."""
    error, visited_ids = sys.exception(), set()
    while not _is_failure(error):
        if error is None or id(error) in visited_ids:
            return False
        visited_ids.add(id(error))
        error = error.__context__
    return any("RERAISE" in _find_reachable_opnames(frame) for frame in _iterate_handling_frames())


def _is_failure(error: BaseException | None) -> bool:
    """The end of an iterator or a generator and the cancellation of a task are no failures."""
    if isinstance(error, SystemExit):
        return error.code not in (None, 0)
    is_end = isinstance(error, StopIteration | StopAsyncIteration)
    return isinstance(error, Exception) and not is_end


def _iterate_handling_frames() -> Iterator[FrameType]:
    """Iterate over the frames of this thread that are in a handler, the innermost first."""
    return filter(_is_in_handler, (frame for frame, _ in traceback.walk_stack(sys._getframe(1))))


def _is_in_handler(frame: FrameType) -> bool:
    """Follow the exception table outward from the current instruction of `frame`.

    A handler starts with `PUSH_EXC_INFO`. An exception in any of its instructions reaches the same
    cleanup block as one in that first instruction.
    """
    bytecode: Any = dis.Bytecode(frame.f_code)

    def find_target(offset: int) -> int | None:
        entries = bytecode.exception_entries
        return next((entry.target for entry in entries if entry.start <= offset < entry.end), None)

    starts = (
        instruction.offset for instruction in bytecode if instruction.opname == "PUSH_EXC_INFO"
    )
    cleanup_offsets = {start: find_target(start) for start in starts}
    offset: int | None = frame.f_lasti
    while offset is not None and (target := find_target(offset)) is not None:
        if target in cleanup_offsets.values():
            return True
        # A `try` block is outside its own handler.
        offset = cleanup_offsets.get(target, target)
    return False


def _find_reachable_opnames(frame: FrameType) -> set[str]:
    """Return the operations that `frame` can reach without a further exception."""
    instructions = list(dis.get_instructions(frame.f_code))
    indexes = {instruction.offset: index for index, instruction in enumerate(instructions)}
    # `f_lasti` may be in the inline cache that follows an instruction.
    pending = [index for offset, index in indexes.items() if offset <= frame.f_lasti][-1:]
    visited = set()
    while pending:
        if (index := pending.pop()) in visited or index == len(instructions):
            continue
        visited.add(index)
        name = instructions[index].opname
        if instructions[index].opcode in dis.hasjrel:
            pending.append(indexes[instructions[index].argval])
        if not name.startswith(("RERAISE", "RAISE_VARARGS", "RETURN_", *_JUMP_NAMES)):
            pending.append(index + 1)
    return {instructions[index].opname for index in visited}
