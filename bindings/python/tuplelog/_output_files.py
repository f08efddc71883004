"""Finds the file objects that buffer writes to regular files.

The interpreter has no list of them, so a search visits every object. While another would take a
noticeable share of the run time, its result is reused, and updated from the youngest objects.
"""

import contextlib
import io
import os
import time
import weakref
from collections.abc import Callable
from typing import Any, Final

from tuplelog._frames import list_current_frames

# A descriptor, and the device and the inode of its file.
OutputFile = tuple[int, tuple[int, int]]
_Writer = tuple[Any, int]
# Lists the instances of some classes in one generation of the collector, or in all.
_Search = Callable[[list[type], int | None], list[Any]]

_MAX_SEARCH_TIME_FRACTION: Final = 0.01
_YOUNG_GENERATIONS: Final = (0, 1)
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
        self.files: list[OutputFile] = []
        self.writers: list[tuple[weakref.ref[Any], int]] = []
        self.expiry_time = 0.0

    def list_writers(self, files: list[OutputFile], find_instances: _Search) -> list[_Writer]:
        start_time = time.monotonic()
        writers = (
            self._update_writers(files, find_instances) if start_time < self.expiry_time else None
        )
        if writers is None:
            writers = _find_writers({*dict(files)}, find_instances, None)
            duration = time.monotonic() - start_time
            self.expiry_time = start_time + duration / _MAX_SEARCH_TIME_FRACTION
        self.files = files
        self.writers = [(weakref.ref(stream), descriptor) for stream, descriptor in writers]
        return writers

    def _update_writers(
        self, files: list[OutputFile], find_instances: _Search
    ) -> list[_Writer] | None:
        """Return None unless each newly opened file has a stream among the young objects."""
        writers = [(reference(), descriptor) for reference, descriptor in self.writers]
        closed = {own for stream, own in writers if _find_descriptor(stream) != own}
        known = {*dict({*files} & {*self.files})} - closed
        writers = [writer for writer in writers if writer[1] in known]
        missing = {*dict(files)} - known
        for generation in _YOUNG_GENERATIONS:
            if missing:
                found = _find_writers(missing, find_instances, generation)
                writers += found
                missing -= {descriptor for _, descriptor in found}
        return None if missing else writers


def _find_writers(
    descriptors: set[int], find_instances: _Search, generation: int | None
) -> list[_Writer]:
    return [
        (stream, descriptor)
        for stream in find_instances([io.TextIOWrapper, *_BUFFER_TYPES], generation)
        if (descriptor := _find_descriptor(stream)) is not None and descriptor in descriptors
    ]


_CACHE: Final = _WriterCache()
os.register_at_fork(after_in_child=_CACHE.__init__)  # type: ignore[misc]


def flush_writers(files: list[OutputFile], find_instances: _Search) -> list[tuple[int, Exception]]:
    """Flush each buffered stream of `files`. Return each error with its descriptor.

    It flushes nothing if Python has another thread. A reference to a stream of that would postpone
    the implicit close, and a text stream has no lock.
    """
    failures: list[tuple[int, Exception]] = []
    if len(list_current_frames()) > 1:
        return failures
    for stream, descriptor in _CACHE.list_writers(files, find_instances):
        try:
            stream.flush()
        except (OSError, ValueError) as error:
            failures.append((descriptor, error))
    return failures
