"""The conversions that the extension module leaves to Python.

NumPy is imported only when a field is not of a built-in type, so that other workers restart faster.
"""

import enum
import sys
from typing import Any, Final

from tuplelog._self_contained import check_attributes, view_buffer

# Other libraries define dtypes too, with the kind and size of a built-in one but another encoding.
_BUILTIN_DTYPE_NUMBERS: Final = range(256)


class Wildcard(enum.Enum):
    """The type of `ANY`."""

    ANY = enum.auto()

    def __repr__(self) -> str:
        return "tuplelog.ANY"


ANY: Final = Wildcard.ANY
"""In a template, matches a field of any type."""


def reduce_field(value: object) -> object:
    """Return `value` as a built-in field, or as (dtype, is_column_major, shape, bytes view)."""
    if isinstance(value, bytearray | memoryview):
        with view_buffer(value) as view:
            return view.tobytes()
    if isinstance(value, type | Wildcard):
        raise TypeError(f"{value!r} is a wildcard; it is allowed only in a template")

    import numpy

    if isinstance(value, numpy.ndarray):
        return _reduce_array(value)
    if isinstance(value, numpy.generic) and value.dtype.kind in "biuf" and value.itemsize <= 8:
        return value.item()
    raise TypeError(
        f"a field cannot be of type {type(value).__name__}; "
        "it must be int, float, bool, str, bytes or a NumPy array of numbers or bools"
    )


def reduce_numpy_scalar(value: Any) -> object:
    """Return a numeric NumPy scalar as a column-major 0-d array, and anything else as None."""
    numpy = sys.modules.get("numpy")
    if not (numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biufc"):
        return None
    dtype, _, shape, memory = _reduce_array(numpy.asarray(value))
    return dtype, True, shape, memory


def _reduce_array(array: Any) -> tuple[str, bool, tuple[int, ...], object]:
    import numpy

    if type(array) is not numpy.ndarray:
        check_attributes(array)
    dtype = array.dtype
    if dtype.kind not in "biufc" or dtype.num not in _BUILTIN_DTYPE_NUMBERS:
        raise TypeError(f"an array of dtype {dtype} is not a field; use astype")
    is_column_major = array.flags.f_contiguous and not array.flags.c_contiguous
    # This copies only an array that is strided or big-endian.
    elements = numpy.asarray(array, dtype.newbyteorder("<")).ravel("F" if is_column_major else "C")
    return f"{dtype.kind}{dtype.itemsize}", is_column_major, array.shape, elements.view("u1")


def check_array_wildcard(wildcard: type) -> None:
    """Raise TypeError unless `wildcard` is the type of arrays."""
    import numpy

    if wildcard is not numpy.ndarray:
        raise TypeError(
            f"{wildcard!r} is not a wildcard; "
            "use int, float, bool, str, bytes, numpy.ndarray or tuplelog.ANY"
        )


def copy_checkpoint(data: Any, limit_bytes: int) -> bytes:
    """Return the contents of the buffer `data`, which the program may modify after the call."""
    with view_buffer(data) as view:
        if view.nbytes > limit_bytes:
            raise ValueError(
                f"checkpoint is {view.nbytes} bytes; the limit is {limit_bytes}; split it"
            )
        return data if isinstance(data, bytes) else view.tobytes()
