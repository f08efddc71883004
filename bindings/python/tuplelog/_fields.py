"""The conversions that the extension module leaves to Python.

NumPy is imported only when a field is not of a built-in type, so that other workers restart faster.
"""

import enum
from typing import Any, Final

from tuplelog._composites import Composite, is_composite
from tuplelog._imports import import_module
from tuplelog._self_contained import check_array_base, check_attributes, view_buffer

# Other libraries define dtypes too, with the kind and size of a built-in one but another encoding.
_BUILTIN_DTYPE_NUMBERS: Final = range(256)


class Wildcard(enum.Enum):
    """The type of `ANY`."""

    ANY = enum.auto()

    def __repr__(self) -> str:
        return "tuplelog.ANY"


ANY: Final = Wildcard.ANY
"""In a template, matches a field of any type."""


def reduce_field(value: object, limit_bytes: int) -> object:
    """Return `value` as a built-in field, or as the description and a bytes view of an array.

    For a composite, return the three fields of `tuplelog::Composite`.
    """
    if isinstance(value, bytearray | memoryview):
        with view_buffer(value) as view:
            check_length("the value", view.nbytes, limit_bytes)
            return view.tobytes()
    if isinstance(value, type | Wildcard):
        raise TypeError(f"{value!r} is a wildcard; it is allowed only in a template")

    numpy = import_module("numpy")
    if is_composite(value):
        value = Composite(value, is_variable=False)
    if isinstance(value, Composite):
        check_length("the value", value.nbytes, limit_bytes)
        arrays = [reduce_field(array, limit_bytes) for array in value.arrays]
        return value.format_description(), value.is_elementwise, arrays
    if isinstance(value, numpy.ndarray):
        _, is_column_major, _ = description = describe_array(value)
        check_length("the array", value.nbytes, limit_bytes)
        # This copies only an array that is strided or big-endian.
        elements = numpy.asarray(value, value.dtype.newbyteorder("<"))
        return description, elements.ravel("F" if is_column_major else "C").view("u1")
    if isinstance(value, numpy.generic) and value.dtype.kind in "biuf" and value.itemsize <= 8:
        return value.item()
    raise TypeError(
        f"a field cannot be of type {type(value).__name__}; "
        "it must be int, float, bool, str, bytes, a NumPy array or time, or an xarray object"
    )


def check_length(subject: str, length: int, limit_bytes: int) -> None:
    """Raise ValueError if `length` exceeds the limit. It precedes a copy, which might not fit."""
    if length > limit_bytes:
        raise ValueError(f"{subject} is {length} bytes; the limit is {limit_bytes}; split it")


def describe_array(array: Any) -> tuple[str, bool, tuple[int, ...]]:
    """Return (dtype, is_column_major, shape). Raise TypeError unless `array` can be a field."""
    numpy = import_module("numpy")
    if type(array) is not numpy.ndarray:
        check_attributes(array)
    dtype = array.dtype
    if dtype.kind not in "biufc" or dtype.num not in _BUILTIN_DTYPE_NUMBERS:
        raise TypeError(f"an array of dtype {dtype} is not a field; use astype")
    if array.base is not None:
        check_array_base(array)
    is_column_major = array.flags.f_contiguous and not array.flags.c_contiguous
    return f"{dtype.kind}{dtype.itemsize}", is_column_major, array.shape


def check_array_wildcard(wildcard: type) -> None:
    """Raise TypeError unless `wildcard` is the type of arrays."""
    numpy = import_module("numpy")
    if wildcard is not numpy.ndarray:
        raise TypeError(
            f"{wildcard!r} is not a wildcard; "
            "use int, float, bool, str, bytes, tuplelog.ANY, or numpy.ndarray, which also matches "
            "masked arrays, NumPy times and xarray objects"
        )


def raise_pending_exception() -> None:
    """Do nothing. On entry, the interpreter raises what `PyThreadState_SetAsyncExc` has set."""
