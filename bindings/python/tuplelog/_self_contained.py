"""Refuses values whose meaning is not in their bytes, which are all that the cluster stores.

Such a value has addresses among its bytes, or keeps a part of its state beside them.
"""

import array
import contextlib
import enum
import re
from collections import UserDict
from typing import Any, Final

from tuplelog._imports import get_imported_module

_BUILTIN_TYPES: Final = (int, float, str, bytes, bytearray, array.array)
_FIELD_NAME: Final = r":[^:]*:"
# The codes of PEP 3118 and ctypes for objects and pointers. Before f, d or g, Z means complex.
_POINTER_CODE: Final = r"[OP&Xz]|Z(?![fdg])"


def check_attributes(value: object) -> None:
    """Raise TypeError if `value` adds state, such as a mask or a unit, to a supported type."""
    value_type = type(value)
    # A program that has not imported NumPy has no arrays.
    numpy = get_imported_module("numpy")
    if numpy and isinstance(value, numpy.ndarray):
        if value_type not in (numpy.ndarray, numpy.memmap, numpy.recarray):
            raise TypeError(
                f"a {value_type.__name__} would lose what it adds to numpy.ndarray, such as a mask "
                "or a unit; pass that separately from numpy.asarray(value), or pickle the value"
            )
    elif (
        isinstance(value, _BUILTIN_TYPES)
        # The value of an enumerator identifies it.
        and not isinstance(value, enum.Enum)
        and (hasattr(value, "__dict__") or hasattr(value, "__slots__"))
        and object.__getstate__(value) is not None
    ):
        base = next(base for base in _BUILTIN_TYPES if isinstance(value, base))
        raise TypeError(
            f"a {value_type.__name__} would lose the attributes that it adds to {base.__name__}; "
            f"convert it to a plain {base.__name__}, or pickle it"
        )


def check_mapping_attributes(mapping: object) -> None:
    """Raise TypeError if `mapping` is a dict or a UserDict with attributes beside its items."""
    if (xarray := get_imported_module("xarray")) and isinstance(mapping, xarray.Dataset):
        raise TypeError('a Dataset would be restored as a dict; store {"name": dataset}')
    if xarray and isinstance(mapping, getattr(xarray, "DataTree", ())):
        raise TypeError("a DataTree would be restored as a dict; store the Dataset of each node")
    if type(mapping) is dict or not isinstance(mapping, dict | UserDict):
        return
    attributes = {}
    # `getattr` would call the `__getattr__` of a class that has only slots.
    with contextlib.suppress(AttributeError):
        attributes = object.__getattribute__(mapping, "__dict__")
    # The state is None, the attributes, or a pair of those and the slots.
    state: Any = object.__getstate__(mapping)
    names = set(state[1]) if isinstance(state, tuple) else set()
    if attributes is not mapping:
        # `__orig_class__` holds the type arguments of a generic class.
        names |= {*attributes} - {"__orig_class__"}
    if names := names - ({"data"} if isinstance(mapping, UserDict) else set()):
        raise TypeError(
            f"a {type(mapping).__name__} would lose its attributes {sorted(names)}; "
            "store them as items of a plain dict, or pickle it"
        )


def check_array_base(value: Any) -> None:
    """Raise TypeError if the NumPy array `value` is a view of the memory of an object array."""
    numpy, owner = get_imported_module("numpy"), value
    while numpy and isinstance(owner, numpy.ndarray | memoryview):
        if isinstance(owner, numpy.ndarray) and owner.dtype.kind == "O":
            raise TypeError(
                "the array is a view of objects, whose addresses mean nothing to another process; "
                "convert them to a numeric type, or pickle them"
            )
        owner = owner.obj if isinstance(owner, memoryview) else owner.base


def view_buffer(value: Any) -> memoryview:
    """Return a view of the buffer `value`. Raise TypeError unless its bytes are all of it."""
    try:
        view = memoryview(value)
    except (TypeError, ValueError) as error:
        raise TypeError(f"{error}; serialize the value, for example with pickle.dumps") from None
    exporter: Any = view.obj
    while isinstance(exporter, memoryview):
        exporter = exporter.obj
    check_attributes(exporter)
    # A cast hides the format of the exporter. Not every exporter gives a second view.
    buffer_format = view.format
    with contextlib.suppress(TypeError, ValueError, BufferError), memoryview(exporter) as original:
        buffer_format = original.format
    if _has_pointer_code(buffer_format) or _has_ctypes_pointer(type(exporter)):
        raise TypeError(
            f"the {type(exporter).__name__} holds objects or pointers, whose addresses mean "
            "nothing to another process; convert it to a numeric type, or pickle it"
        )
    check_array_base(exporter)
    return view


def _has_pointer_code(buffer_format: str) -> bool:
    return re.search(_POINTER_CODE, re.sub(_FIELD_NAME, "", buffer_format)) is not None


def _has_ctypes_pointer(value_type: Any) -> bool:
    """ctypes exports unions and packed structures as plain bytes, so their format tells nothing."""
    ctypes = get_imported_module("ctypes")
    if not ctypes:
        return False
    if issubclass(value_type, ctypes.Array):
        return _has_ctypes_pointer(value_type._type_)
    if issubclass(value_type, ctypes.Structure | ctypes.Union):
        fields = (field for base in value_type.__mro__ for field in vars(base).get("_fields_", ()))
        return any(_has_ctypes_pointer(field[1]) for field in fields)
    if issubclass(value_type, ctypes._SimpleCData):
        return _has_pointer_code(value_type._type_)
    return issubclass(value_type, ctypes._Pointer | ctypes._CFuncPtr)
