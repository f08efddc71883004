"""Converts masked arrays, NumPy times and xarray objects to plain arrays and JSON, and back.

The JSON is a stored format. A *node* is null, a bool, an int, a string, or a list whose first item
names its type. Decoding runs no code that the data chooses, unlike pickle.
"""

import struct
from typing import Any, Final

from tuplelog._imports import get_imported_module, import_module

_CONTAINERS: Final[dict[str, Any]] = {"list": list, "tuple": tuple}
_CFTIME_FIELDS: Final = ("year", "month", "day", "hour", "minute", "second", "microsecond")


class Composite:
    """A value as a node and the plain arrays that it refers to. Those share its memory."""

    def __init__(self, value: Any) -> None:
        self.arrays: list[Any] = []
        # The `View` of each array, which only a checkpoint stores.
        self.views: list[Any] = []
        self.is_elementwise = _get_xarray_type(value) is None
        try:
            self.node = self._encode(value)
        except RecursionError:
            raise TypeError("the attributes of the value contain themselves") from None
        self.nbytes = sum(array.nbytes for array in self.arrays)
        self.is_elementwise &= bool(self.arrays)

    def format_description(self) -> str:
        description = {"value": self.node} | ({"views": self.views} if any(self.views) else {})
        return str(import_module("json").dumps(description, separators=(",", ":")))

    def _encode(self, value: Any) -> Any:
        numpy, value_type = import_module("numpy"), type(value)
        if value is None or value_type in (bool, int, str):
            return value
        if value_type is float:
            return ["float", struct.pack("<d", value).hex()]
        if value_type is bytes:
            return ["bytes", value.hex()]
        if value_type in _CONTAINERS.values():
            return [value_type.__name__, *map(self._encode, value)]
        if value_type is set:
            # The order of a set differs between executions.
            return ["set", *sorted(map(self._encode, value), key=repr)]
        if value_type is dict:
            return ["dict", *([self._encode(key), self._encode(it)] for key, it in value.items())]
        if isinstance(value, numpy.dtype):
            return ["dtype", _format_dtype(value)]
        if isinstance(value, numpy.generic) and value_type is value.dtype.type:
            array = numpy.asarray(value)
            return ["scalar", _format_dtype(array.dtype), array.tobytes().hex()]
        if value_type is numpy.ndarray:
            return self._encode_array(value)
        if _is_masked_array(value):
            return self._encode_masked_array(value)
        if (cftime := get_imported_module("cftime")) and isinstance(value, cftime.datetime):
            return _encode_cftime(value)
        if name := _get_xarray_type(value):
            return self._encode_xarray(name, value)
        raise TypeError(
            f"a {value_type.__module__}.{value_type.__qualname__} within the value cannot be "
            "stored exactly; convert it to a built-in type or a NumPy array, or remove it"
        )

    def _encode_array(self, array: Any) -> Any:
        dtype = array.dtype
        if dtype.kind == "O":
            return ["objects", array.shape, [*map(self._encode, array.ravel())]]
        if dtype.kind in "SU":
            items = [*map(self._encode, array.ravel().tolist())]
            return ["strings", array.shape, items, _format_dtype(dtype)]
        if dtype.kind in "mM":
            ticks = array.view(import_module("numpy").dtype("i8").newbyteorder(dtype.byteorder))
            return ["times", self._encode_array(ticks), _format_dtype(dtype)[1:]]
        self.arrays.append(array)
        return ["array", len(self.arrays) - 1]

    def _encode_masked_array(self, value: Any) -> Any:
        numpy = import_module("numpy")
        if value.dtype.kind not in "biufcmM":
            raise TypeError(f"a masked array of dtype {value.dtype} is not a field; use astype")
        # The default does not fit a small integer type, so the constructor would refuse it.
        fill_value, default = value.fill_value, numpy.ma.empty(0, value.dtype).fill_value
        is_default = self._encode(fill_value) == self._encode(default)
        mask = None if value.mask is numpy.ma.nomask else numpy.asarray(numpy.ma.getmask(value))
        parts = (value.data, mask, None if is_default else fill_value, bool(value.hardmask))
        return ["masked", *map(self._encode, parts)]

    def _encode_xarray(self, name: str, value: Any) -> Any:
        if name == "Variable":
            return [name, *self._encode_variable(value)]
        coordinates = [
            [self._encode(key), _describe_index(value, key), self._encode_variable(variable)]
            for key, variable in value.coords.variables.items()
        ]
        if name == "DataArray" and value.coords.variables.get(value.name) is value.variable:
            return ["coordinate", coordinates, self._encode(value.name)]
        if name == "DataArray":
            variable = self._encode_variable(value.variable)
            return [name, coordinates, variable, self._encode(value.name)]
        variables = [
            [self._encode(key), self._encode_variable(value.variables[key])]
            for key in value.data_vars
        ]
        return [name, coordinates, variables, *map(self._encode, (value.attrs, value.encoding))]

    def _encode_variable(self, variable: Any) -> list[Any]:
        parts = (variable.dims, variable.data, variable.attrs, variable.encoding)
        return [*map(self._encode, parts)]


def is_composite(value: Any) -> bool:
    """Return whether `value` is stored as a `Composite`. It imports no module."""
    if not (numpy := get_imported_module("numpy")):
        return False
    if type(value) in (numpy.ndarray, numpy.datetime64, numpy.timedelta64):
        return value.dtype.kind in "mM"
    return _is_masked_array(value) or _get_xarray_type(value) is not None


def _is_masked_array(value: Any) -> bool:
    # NumPy imports `numpy.ma` on first use.
    return type(value).__name__ == "MaskedArray" and (
        type(value) is import_module("numpy").ma.MaskedArray
    )


def _get_xarray_type(value: Any) -> str | None:
    """Return the name of the class of an xarray object. A subclass may have further state."""
    xarray, name = get_imported_module("xarray"), type(value).__name__
    is_known = xarray and name in ("DataArray", "Dataset", "Variable")
    return name if is_known and type(value) is getattr(xarray, name) else None


def _format_dtype(dtype: Any) -> str:
    if dtype.metadata or dtype.kind not in "biufcmMSUO":
        raise TypeError(f"the dtype {dtype!r} within the value cannot be stored exactly")
    return str(dtype.str)


def _encode_cftime(value: Any) -> Any:
    name = type(value).__name__
    if type(value) is not getattr(import_module("cftime"), name, None):
        raise TypeError(f"a {name} would lose what it adds to cftime.datetime")
    fields = [getattr(value, field) for field in _CFTIME_FIELDS]
    return ["cftime", name, fields, value.calendar, bool(value.has_year_zero)]


def _describe_index(value: Any, name: Any) -> Any:
    """Return the class and the frequency of the index of a coordinate, or None if it has none."""
    xarray = import_module("xarray")
    if (index := value.xindexes.get(name)) is None:
        return None
    if type(index) is not xarray.indexes.PandasIndex:
        raise TypeError(
            f"the {type(index).__name__} of coordinate {name!r} cannot be stored; "
            "call reset_index or drop_indexes first"
        )
    labels = index.to_pandas_index()
    is_time = type(labels).__name__ in ("DatetimeIndex", "TimedeltaIndex")
    frequency = labels.freqstr if is_time else None
    if (
        frequency
        and import_module("pandas").tseries.frequencies.to_offset(frequency) != labels.freq
    ):
        raise TypeError(f"the frequency {labels.freq!r} of coordinate {name!r} cannot be stored")
    return {"frequency": frequency}


def parse_description(text: str) -> tuple[Any, list[Any]]:
    """Return the node and the views of the result of `format_description`."""
    description = import_module("json").loads(text)
    return description["value"], description.get("views", [])


def decode_composite(text: str, arrays: list[Any]) -> Any:
    """Return the value with the description `text`. It uses `arrays` without a copy."""
    return _decode(parse_description(text)[0], arrays)


def _decode(node: Any, arrays: list[Any]) -> Any:
    numpy = import_module("numpy")

    def decode_each(nodes: list[Any]) -> list[Any]:
        return [_decode(item, arrays) for item in nodes]

    match node:
        case None | bool() | int() | str():
            return node
        case ["float", digits]:
            return struct.unpack("<d", bytes.fromhex(digits))[0]
        case ["bytes", digits]:
            return bytes.fromhex(digits)
        case ["list" | "tuple" as name, *items]:
            return _CONTAINERS[name](decode_each(items))
        case ["set", *items]:
            return set(decode_each(items))
        case ["dict", *items]:
            return dict(map(decode_each, items))
        case ["dtype", text]:
            return numpy.dtype(text)
        case ["scalar", text, digits]:
            return numpy.frombuffer(bytes.fromhex(digits), text)[0]
        case ["array", index]:
            return arrays[index]
        case ["objects", shape, items]:
            return numpy.fromiter(decode_each(items), object, len(items)).reshape(shape)
        case ["strings", shape, items, text]:
            return numpy.array(decode_each(items), text).reshape(shape)
        case ["times", ticks, text] if text.startswith(("m8", "M8")):
            ticks = _decode(ticks, arrays)
            return ticks.view(numpy.dtype(text).newbyteorder(ticks.dtype.byteorder))
        case ["masked", *parts]:
            data, mask, fill_value, is_hard = decode_each(parts)
            mask = numpy.ma.nomask if mask is None else mask
            options = {
                "fill_value": fill_value,
                "hard_mask": is_hard,
                "shrink": mask is numpy.ma.nomask,
            }
            return numpy.ma.MaskedArray(data, mask, **options)
        case ["cftime", name, fields, calendar, has_year_zero]:
            cftime = import_module("cftime")
            if issubclass(time_type := getattr(cftime, name), cftime.datetime):
                return time_type(*fields, calendar=calendar, has_year_zero=has_year_zero)
        case ["Variable", *parts]:
            return import_module("xarray").Variable(*decode_each(parts))
        case ["coordinate", coordinates, name]:
            return _decode_coordinates(coordinates, arrays)[_decode(name, arrays)]
        case ["DataArray", coordinates, parts, name]:
            dimensions, data, attributes, encoding = decode_each(parts)
            coordinates = _decode_coordinates(coordinates, arrays)
            value = import_module("xarray").DataArray(data, coordinates, dimensions)
            value.name, value.attrs, value.encoding = _decode(name, arrays), attributes, encoding
            return value
        case ["Dataset", coordinates, variables, *parts]:
            variables = dict(decode_each([key, ["Variable", *it]]) for key, it in variables)
            coordinates = _decode_coordinates(coordinates, arrays)
            value = import_module("xarray").Dataset(variables, coordinates)
            value.attrs, value.encoding = decode_each(parts)
            return value
    raise ValueError(f"the description of a composite has the unknown node {str(node)[:80]}")


def _decode_coordinates(nodes: list[Any], arrays: list[Any]) -> Any:
    xarray, variables, indexes = import_module("xarray"), {}, {}
    for key, index, parts in nodes:
        name, variable = _decode(key, arrays), _decode(["Variable", *parts], arrays)
        variables[name] = variable
        if index is not None:
            index_type = xarray.indexes.PandasIndex
            indexes[name] = index_type.from_variables({name: variable}, options={})
            if index["frequency"]:
                indexes[name].to_pandas_index().freq = index["frequency"]
            variables |= indexes[name].create_variables({name: variable})
    return xarray.Coordinates(variables, indexes)
