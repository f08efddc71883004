"""Lists the frames of all threads without a garbage collection.

`sys._current_frames` allocates while it holds the lock of the thread list. Before Python 3.12 that
can start a collection, which deadlocks if it frees a `threading.local` or releases the GIL.
"""

import gc
import operator
import sys
import types
from typing import Any


def list_current_frames() -> list[types.FrameType]:
    functions = [gc.isenabled, gc.disable, sys._current_frames]
    results: list[Any] = []
    try:
        # No bytecode runs between the calls, so no other thread can enable the collector.
        results.extend(map(operator.methodcaller("__call__"), functions))
    finally:
        if results and results[0]:
            gc.enable()
    return list(results[2].values())
