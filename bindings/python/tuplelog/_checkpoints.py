"""Reads the buffers and arrays of a checkpoint in place, and restores the views of arrays.

NumPy chooses the order of a reduction from the strides, the alignment and the byte order of its
operand, and views of one memory see each other's updates. So all of that is restored.
"""

import sys
from collections.abc import Iterator
from pickle import PickleBuffer
from typing import Any, Final, NamedTuple, TypeAlias

from tuplelog._fields import check_length, describe_array
from tuplelog._self_contained import view_buffer

# A piece of a strided buffer is gathered in the processor's cache.
_PIECE_BYTES: Final = 256 << 10
_ALIGNMENT: Final = 64
# A restore allocates the gaps of a view too, although it does not touch them.
_MAX_SPAN_BYTES: Final = 64 << 30

_Description: TypeAlias = tuple[str, bool, tuple[int, ...]]


class View(NamedTuple):
    """The fields of `ArrayView::Strided`."""

    memory_index: int
    offset: int
    strides: tuple[int, ...]
    is_big_endian: bool


def split_buffer(data: Any, limit_bytes: int) -> tuple[int, Iterator[object]]:
    """Return the length of the buffer `data`, and its bytes in row-major order, in pieces."""
    view = view_buffer(data)
    check_length("checkpoint", view.nbytes, limit_bytes)
    if view.nbytes == 0:
        return 0, iter([])
    if view.c_contiguous:
        return view.nbytes, iter([PickleBuffer(view).raw()])
    row_count = max(1, _PIECE_BYTES * len(view) // view.nbytes)
    starts = range(0, len(view), row_count)
    return view.nbytes, (view[start : start + row_count].tobytes() for start in starts)


def describe_variable(value: Any) -> _Description | None:
    """Return (dtype, is_column_major, shape) for an array or a numeric NumPy scalar, or None.

    The dtype of a NumPy scalar affects later arithmetic, so it must not come back as a built-in
    number. It is a column-major array without dimensions. A 0-d `ndarray` is row-major.
    """
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.ndarray):
        return describe_array(value)
    if numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biufc":
        return describe_array(numpy.asarray(value))[0], True, ()
    return None


def split_array(value: Any, is_column_major: bool) -> Iterator[object]:
    """Yield the little-endian elements of `value`. A piece is valid until the next one."""
    import numpy

    array = numpy.asarray(value)
    dtype = array.dtype.newbyteorder("<")
    # The stubs of NumPy misspell "contig".
    create_iterator: Any = numpy.nditer
    pieces = create_iterator(
        array,
        flags=["external_loop", "buffered", "grow_inner", "zerosize_ok"],
        op_flags=[["readonly", "contig"]],
        op_dtypes=[dtype],
        order="F" if is_column_major else "C",
        buffersize=_PIECE_BYTES // dtype.itemsize,
    )
    for piece in pieces:
        yield numpy.ascontiguousarray(piece).view("u1")


def list_views(values: list[Any]) -> list[View | None]:
    """Return the view of each array that a new contiguous array would not replace exactly."""
    views: list[View | None] = [None] * len(values)
    numpy = sys.modules.get("numpy")
    extents = sorted(
        (*_find_extent(value, _get_address(value)), index)
        for index, value in enumerate(values)
        if numpy and isinstance(value, numpy.ndarray)
    )
    # Each memory has its start, its end, and the indexes of the arrays that overlap in it.
    memories: list[tuple[int, int, list[int]]] = []
    for start, end, index in extents:
        if memories and start < memories[-1][1]:
            start, previous_end, indexes = memories.pop()
            memories.append((start, max(end, previous_end), [*indexes, index]))
        else:
            memories.append((start, end, [index]))
    for start, end, indexes in memories:
        first = values[indexes[0]]
        if len(indexes) == 1 and first.flags.forc and first.flags.aligned and first.dtype.isnative:
            continue
        if end - start > _MAX_SPAN_BYTES:
            raise ValueError(
                f"a view spans {end - start} bytes; the limit is {_MAX_SPAN_BYTES}; "
                "compute with a copy of it"
            )
        for index in indexes:
            array = values[index]
            offset = _get_address(array) - start + start % _ALIGNMENT
            views[index] = View(min(indexes), offset, array.strides, not array.dtype.isnative)
    return views


def restore_views(variables: dict[str, Any], views: dict[str, tuple[Any, ...]]) -> None:
    """Replace each of `variables` that is in `views` by an equal array with that view."""
    import numpy

    named_views = {name: View(*view) for name, view in views.items()}
    lengths: dict[int, int] = {}
    for name, view in named_views.items():
        _, end = _find_extent(variables[name], view.offset, view.strides)
        lengths[view.memory_index] = max(end, lengths.get(view.memory_index, 0))
    memories = {index: numpy.zeros(length + _ALIGNMENT, "u1") for index, length in lengths.items()}
    for name, view in named_views.items():
        elements, memory = variables[name], memories[view.memory_index]
        dtype = elements.dtype.newbyteorder(">") if view.is_big_endian else elements.dtype
        offset = view.offset + -_get_address(memory) % _ALIGNMENT
        variables[name] = numpy.ndarray(elements.shape, dtype, memory, offset, view.strides)
        variables[name][...] = elements


def _get_address(array: Any) -> int:
    return int(array.__array_interface__["data"][0])


def _find_extent(
    array: Any, address: int, strides: tuple[int, ...] | None = None
) -> tuple[int, int]:
    """Return the start and the end of the bytes of `array`, whose first element is at `address`."""
    if array.size == 0:
        return address, address
    pairs = zip(array.shape, strides or array.strides, strict=True)
    distances = [(length - 1) * stride for length, stride in pairs]
    start = address + sum(distance for distance in distances if distance < 0)
    return start, address + sum(distance for distance in distances if distance > 0) + array.itemsize
