"""Reads the buffers and arrays of a checkpoint in place."""

import enum
from collections.abc import Iterator
from pickle import PickleBuffer
from typing import Any, Final, TypeAlias

from tuplelog._fields import check_length, describe_array
from tuplelog._imports import get_imported_module, import_module
from tuplelog._self_contained import view_buffer

# A piece of a strided buffer is gathered in the processor's cache.
_PIECE_BYTES: Final = 256 << 10

_Description: TypeAlias = tuple[str, bool, tuple[int, ...]]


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

    Raise TypeError for a value that would behave differently after a restore.
    """
    numpy = get_imported_module("numpy")
    if isinstance(value, enum.Enum):
        raise TypeError(
            f"a {type(value).__name__} would be restored as a plain value; "
            "store its `value`, and convert that after the restore"
        )
    if numpy and isinstance(value, numpy.memmap) and value.mode in ("r+", "w+"):
        raise TypeError(
            "a writable memmap would be restored without its file; store numpy.asarray(value), "
            "and copy that into the reopened file after the restore"
        )
    if isinstance(value, memoryview) and (value.format, value.ndim) != ("B", 1):
        view_buffer(value)
        raise TypeError(
            f"a memoryview of format {value.format!r} and shape {value.shape} would be restored as "
            "bytes; store numpy.asarray(value) or bytes(value)"
        )
    if numpy and isinstance(value, numpy.ndarray):
        if value.dtype.metadata:
            raise TypeError("the metadata of the dtype would be lost; store value.view(dtype.str)")
        return describe_array(value)
    if numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biufc":
        return describe_array(numpy.asarray(value))[0], True, ()
    return None


def split_array(value: Any, is_column_major: bool) -> Iterator[object]:
    """Yield the little-endian elements of `value`. A piece is valid until the next one."""
    numpy = import_module("numpy")
    # Before NumPy 2.3, `nditer` does not fill its buffer from a big-endian 0-d array.
    array = numpy.atleast_1d(numpy.asarray(value))
    dtype = array.dtype.newbyteorder("<")
    pieces = numpy.nditer(
        array,
        flags=["external_loop", "buffered", "grow_inner", "zerosize_ok"],
        op_flags=[["readonly", "contig"]],
        op_dtypes=[dtype],
        order="F" if is_column_major else "C",
        buffersize=_PIECE_BYTES // dtype.itemsize,
    )
    for piece in pieces:
        yield numpy.ascontiguousarray(piece).view("u1")


def check_bools(value: Any) -> None:
    """Raise ValueError unless each element of the bool array `value` is 0 or 1."""
    if import_module("numpy").asarray(value).view("u1").max(initial=0) > 1:
        raise ValueError("an element of the bool array is neither 0 nor 1")
