"""Finds the file objects that buffer writes to regular files.

The interpreter has no list of them, so a search visits every object. Its result is reused while the
same files are open and another search would take a noticeable share of the run time.
"""

import contextlib
import io
import os
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any, Final

# A descriptor, and the device and the inode of its file.
OutputFile = tuple[int, tuple[int, int]]

_MAX_SEARCH_TIME_FRACTION: Final = 0.01
_BUFFER_TYPES: Final = (io.BufferedWriter, io.BufferedRandom)


def _find_descriptor(stream: Any) -> int | None:
    """Return the descriptor below `stream`, without running any code of the program."""
    # A stream may be closed, detached or uninitialized.
    with contextlib.suppress(ValueError):
        if issubclass(type(stream), io.TextIOWrapper):
            stream = vars(io.TextIOWrapper)["buffer"].__get__(stream)
        for buffer_type in _BUFFER_TYPES:
            if issubclass(type(stream), buffer_type):
                stream = vars(buffer_type)["raw"].__get__(stream)
        if issubclass(type(stream), io.FileIO):
            return io.FileIO.fileno(stream)
    return None


class _WriterCache:
    def __init__(self) -> None:
        # Two concurrent flushes of one text stream could reorder its data.
        self.lock = threading.RLock()
        self.files: list[OutputFile] = []
        self.writers: list[tuple[weakref.ref[Any], int]] = []
        self.expiry_time = 0.0

    def list_writers(
        self, files: list[OutputFile], find_instances: Callable[[list[type]], list[Any]]
    ) -> list[tuple[Any, int]]:
        writers = [(reference(), descriptor) for reference, descriptor in self.writers]
        start_time = time.monotonic()
        if (
            start_time < self.expiry_time
            and files == self.files
            and all(_find_descriptor(stream) == descriptor for stream, descriptor in writers)
        ):
            return writers
        descriptors = dict(files)
        writers = [
            (stream, descriptor)
            for stream in find_instances([io.TextIOWrapper, *_BUFFER_TYPES])
            if (descriptor := _find_descriptor(stream)) is not None and descriptor in descriptors
        ]
        self.files = files
        self.writers = [(weakref.ref(stream), descriptor) for stream, descriptor in writers]
        self.expiry_time = start_time + (time.monotonic() - start_time) / _MAX_SEARCH_TIME_FRACTION
        return writers


_CACHE: Final = _WriterCache()
os.register_at_fork(after_in_child=_CACHE.__init__)  # type: ignore[misc]


def flush_writers(
    files: list[OutputFile], find_instances: Callable[[list[type]], list[Any]]
) -> list[tuple[int, Exception]]:
    """Flush each buffered stream of `files`. Return each error with its descriptor."""
    failures: list[tuple[int, Exception]] = []
    with _CACHE.lock:
        for stream, descriptor in _CACHE.list_writers(files, find_instances):
            try:
                stream.flush()
            except (OSError, ValueError) as error:
                failures.append((descriptor, error))
    return failures
