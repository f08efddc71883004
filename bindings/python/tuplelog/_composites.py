"""Converts masked arrays, NumPy times and xarray objects to plain arrays and JSON, and back.

The JSON is a stored format. A *node* is null, a bool, an int, a string, or a list whose first item
names its type. Decoding runs no code that the data chooses, unlike pickle.

A replay compares the bytes of tuples, also after an upgrade. So a field is encoded as in 0.9.0.
Only a variable has the order of a Dataset, the types of indexes, and the exact fill value.
"""

import contextlib
import struct
from typing import Any, Final

from tuplelog._imports import get_imported_module, import_module

_CONTAINERS: Final[dict[str, Any]] = {"list": list, "tuple": tuple}
_CFTIME_FIELDS: Final = ("year", "month", "day", "hour", "minute", "second", "microsecond")
# What xarray, pandas and NumPy raise for a value or a call that their release does not support.
_LIBRARY_ERRORS: Final = (ArithmeticError, AttributeError, LookupError, TypeError, ValueError)
# By the hash of a description and its layouts. Most programs send the same few in every step.
_ROUND_TRIP_RESULTS: Final[dict[int, bool]] = {}
_MAX_ROUND_TRIP_RESULTS: Final = 4096


class Composite:
    """A value as a node and the plain arrays that it refers to. Those share its memory.

    Raises TypeError unless it decodes to a value with the same description.
    """

    def __init__(self, value: Any, is_variable: bool = True) -> None:
        self.value, self._encoder = value, _Encoder(value, is_variable)
        if self._encoder.index_types and not self._encoder.is_exact():
            self._encoder = _Encoder(value, is_variable, has_index_types=True)
        if not self._encoder.is_exact():
            raise TypeError(f"{_name_value(value)} would be different after a restore; pickle it")
        self.arrays = self._encoder.arrays
        # Only a checkpoint stores the `View` of each array, and the result of `assign_identities`.
        self.views: list[Any] = []
        self.identities: list[tuple[int, int]] = []
        self.is_elementwise = _get_xarray_type(value) is None and bool(self.arrays)
        self.nbytes = sum(array.nbytes for array in self.arrays)

    def format_description(self) -> str:
        description = self._encoder.description | ({"views": self.views} if any(self.views) else {})
        description |= {"identities": self.identities} if self.identities else {}
        is_extended = len(description) > len(self._encoder.description)
        return _format_json(description) if is_extended else self._encoder.text


def _format_json(description: Any) -> str:
    return str(import_module("json").dumps(description, separators=(",", ":")))


def _name_value(value: Any) -> str:
    release = f" of xarray {import_module('xarray').__version__}" if _get_xarray_type(value) else ""
    return f"the {type(value).__name__}{release}"


def _is_equal_array(first: Any, second: Any) -> bool:
    """Only the labels of an index are copied, so no other elements are read."""
    is_same_layout = (first.dtype, first.shape) == (second.dtype, second.shape)
    if not is_same_layout or first.__array_interface__ == second.__array_interface__:
        return is_same_layout
    return bool(first.tobytes() == second.tobytes())


class _Encoder:
    """Describes one value. It does not modify a variable."""

    def __init__(self, value: Any, is_variable: bool, has_index_types: bool = False) -> None:
        self.arrays: list[Any] = []
        # The pandas class and the dtype of each index.
        self.index_types: list[tuple[type, str]] = []
        self._value, self._is_variable = value, is_variable
        self._has_index_types = has_index_types
        try:
            self.description = {"value": self._encode(value)}
        except RecursionError:
            raise TypeError("the attributes of the value contain themselves") from None
        is_dataset = _get_xarray_type(value) == "Dataset"
        if is_variable and is_dataset and (order := _describe_order(value)):
            self.description["order"] = order
        self.text = _format_json(self.description)

    def is_exact(self) -> bool:
        """Return whether the decoded value has the same description, indexes and arrays."""
        layouts = ((array.dtype.str, array.shape) for array in self.arrays)
        key = hash((self.text, self._is_variable, *self.index_types, *layouts))
        if (is_exact := _ROUND_TRIP_RESULTS.get(key)) is not None:
            return is_exact
        try:
            value = decode_composite(self.text, self.arrays, {})
            copy = _Encoder(value, self._is_variable, self._has_index_types)
        except _LIBRARY_ERRORS as error:
            message = f"{_name_value(self._value)} could not be restored: {error!r}; pickle it"
            raise TypeError(message) from error
        is_exact = (copy.text, copy.index_types) == (self.text, self.index_types)
        is_exact = is_exact and all(map(_is_equal_array, copy.arrays, self.arrays))
        if len(_ROUND_TRIP_RESULTS) >= _MAX_ROUND_TRIP_RESULTS:
            _ROUND_TRIP_RESULTS.clear()
        return _ROUND_TRIP_RESULTS.setdefault(key, is_exact)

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
        plain_value = numpy.ma.empty(0, value.dtype)
        if not self._is_variable:
            # Printing an array stores its default. So does this read, as in 0.9.0, whose later
            # tuples have inherited it.
            is_default = self._encode(value.fill_value) == self._encode(plain_value.fill_value)
        elif names := sorted(vars(value).keys() - vars(plain_value).keys()):
            raise TypeError(f"a masked array would lose its attributes {names}; delete them")
        else:
            # The property would store the default, which results of another dtype then inherit.
            is_default = value._fill_value is None
        mask = None if value.mask is numpy.ma.nomask else numpy.asarray(numpy.ma.getmask(value))
        parts = (value.data, mask, None if is_default else value.fill_value, bool(value.hardmask))
        return ["masked", *map(self._encode, parts)]

    def _encode_xarray(self, name: str, value: Any) -> Any:
        if name == "Variable":
            return [name, *self._encode_variable(value)]
        coordinates = [
            [self._encode(key), self._describe_index(value, key), self._encode_variable(variable)]
            for key, variable in value.coords.variables.items()
        ]
        if name == "DataArray" and value.coords.variables.get(value.name) is value.variable:
            return ["coordinate", coordinates, self._encode(value.name)]
        if name == "DataArray":
            variable = self._encode_variable(value.variable)
            return [name, coordinates, variable, self._encode(value.name)]
        if self._is_variable and value is not self._value and _describe_order(value):
            raise TypeError("a Dataset within the value would lose the order of its variables")
        variables = [
            [self._encode(key), self._encode_variable(value.variables[key])]
            for key in value.data_vars
        ]
        return [name, coordinates, variables, *map(self._encode, (value.attrs, value.encoding))]

    def _encode_variable(self, variable: Any) -> list[Any]:
        parts = (variable.dims, variable.data, variable.attrs, variable.encoding)
        return [*map(self._encode, parts)]

    def _describe_index(self, value: Any, name: Any) -> Any:
        """Return what the labels of a coordinate omit of its index, or None if it has none."""
        xarray = import_module("xarray")
        if not hasattr(value, "xindexes"):
            raise TypeError(f"xarray {xarray.__version__} is too old; use 2023.1 or later")
        if (index := value.xindexes.get(name)) is None:
            return None
        if type(index) is not xarray.core.indexes.PandasIndex:
            raise TypeError(
                f"the {type(index).__name__} of coordinate {name!r} cannot be stored; "
                "call reset_index or drop_indexes first"
            )
        labels, pandas = index.to_pandas_index(), import_module("pandas")
        if self._is_variable:
            self.index_types.append((type(labels), str(labels.dtype)))
        is_time = type(labels).__name__ in ("DatetimeIndex", "TimedeltaIndex")
        frequency = labels.freqstr if is_time else None
        if frequency and pandas.tseries.frequencies.to_offset(frequency) != labels.freq:
            raise TypeError(
                f"the frequency {labels.freq!r} of coordinate {name!r} cannot be stored"
            )
        description: dict[str, Any] = {"frequency": frequency}
        if self._has_index_types and type(labels) is pandas.RangeIndex:
            description["range"] = [labels.start, labels.stop, labels.step]
        elif self._has_index_types:
            description |= {"class": type(labels).__name__, "dtype": str(labels.dtype)}
        return description


def _describe_order(dataset: Any) -> Any:
    """Return the order of the variables and of the dimensions, or None for the default order.

    Each is a list of indexes into the default, in which data variables precede coordinates.
    """
    names = _enumerate_keys([*dataset.data_vars, *dataset.coords])
    dimensions = _enumerate_keys(it for name in names for it in dataset.variables[name].dims)
    order = [names[it] for it in dataset.variables], [dimensions.get(it) for it in dataset.sizes]
    return None if order == ([*names.values()], [*dimensions.values()]) else order


def _enumerate_keys(keys: Any) -> dict[Any, int]:
    return {key: index for index, key in enumerate(dict.fromkeys(keys))}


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


def _list_objects(value: Any) -> list[Any]:
    """Return `value` and its mutable parts, each of which another value may have too."""
    match _get_xarray_type(value):
        case "Dataset":
            return [value, *value.variables.values()]
        case "DataArray":
            return [value, value.variable, *value.coords.variables.values()]
    has_fill_value = _is_masked_array(value) and value._fill_value is not None
    return [value, value._fill_value] if has_fill_value else [value]


def assign_identities(composites: list[Composite]) -> None:
    """Number each object that is in `composites` more than once, as in `ds` and `ds["u"]`."""
    occurrences: dict[int, list[tuple[Composite, int]]] = {}
    for composite in composites:
        for index, item in enumerate(_list_objects(composite.value)):
            occurrences.setdefault(id(item), []).append((composite, index))
    for identity, items in enumerate(occurrences.values()):
        for composite, index in items if len(items) > 1 else ():
            composite.identities.append((index, identity))


def parse_views(text: str) -> list[Any]:
    """Return the views in the result of `format_description`."""
    return list(import_module("json").loads(text).get("views", []))


def decode_composite(text: str, arrays: list[Any], shared: dict[int, Any] | None = None) -> Any:
    """Return the value with the description `text`. It uses `arrays` without a copy.

    `shared` has the objects of the earlier variables of a checkpoint by their identity. It is
    None for a field.
    """
    description = import_module("json").loads(text)
    value = _decode(description["value"], arrays)
    if order := description.get("order"):
        names, dimensions = list(value._variables.items()), list(value._dims.items())
        value._variables = dict(names[index] for index in order[0])
        value._dims = dict(dimensions[index] for index in order[1])
    if shared is None and _is_masked_array(value) and value._fill_value is not None:
        # As in 0.9.0, a field has it in the dtype of the data, which matters if it is put again.
        with contextlib.suppress(ArithmeticError, TypeError, ValueError):
            masked = type(value)(value.data, fill_value=value.fill_value)
            value._fill_value = masked._fill_value
    if shared is None or "identities" not in description:
        return value
    objects = _list_objects(value)
    for index, identity in description["identities"]:
        objects[index] = shared.setdefault(identity, objects[index])
    match _get_xarray_type(value):
        case "Dataset":
            value._variables = dict(zip(value._variables, objects[1:], strict=True))
        case "DataArray":
            value._variable = objects[1]
            value._coords = dict(zip(value._coords, objects[2:], strict=True))
        case None if len(objects) > 1:
            value._fill_value = objects[1]
    return objects[0]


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
            value = numpy.ma.MaskedArray(
                data, mask, hard_mask=is_hard, shrink=mask is numpy.ma.nomask
            )
            # The constructor would convert it to the dtype of the data, which arithmetic does not.
            value._fill_value = None if fill_value is None else numpy.array(fill_value)
            return value
        case ["cftime", name, fields, calendar, has_year_zero]:
            cftime = import_module("cftime")
            if issubclass(time_type := getattr(cftime, name), cftime.datetime):
                return time_type(*fields, calendar=calendar, has_year_zero=has_year_zero)
        case ["Variable", *parts]:
            dimensions, data, *parts = decode_each(parts)
            # Otherwise xarray infers another dtype from the objects.
            is_exact = data.dtype.kind == "O"
            return import_module("xarray").Variable(dimensions, data, *parts, fastpath=is_exact)
        case ["coordinate", coordinates, name]:
            coordinates, indexes = _decode_coordinates(coordinates, arrays)
            name = _decode(name, arrays)
            return _create_data_array(coordinates[name], coordinates, indexes, name)
        case ["DataArray", coordinates, parts, name]:
            variable, name = decode_each([["Variable", *parts], name])
            return _create_data_array(variable, *_decode_coordinates(coordinates, arrays), name)
        case ["Dataset", coordinates, variables, *parts]:
            variables = dict(decode_each([key, ["Variable", *it]]) for key, it in variables)
            coordinates, indexes = _decode_coordinates(coordinates, arrays)
            # The constructor makes a coordinate of a variable with the name of its dimension.
            value = import_module("xarray").Dataset._construct_direct(
                variables | coordinates, set(coordinates), indexes=indexes
            )
            value.attrs, value.encoding = decode_each(parts)
            return value
    raise ValueError(f"the description of a composite has the unknown node {str(node)[:80]}")


def _create_data_array(variable: Any, coordinates: Any, indexes: Any, name: Any) -> Any:
    """Without `fastpath`, the constructor copies each coordinate."""
    xarray = import_module("xarray")
    return xarray.DataArray(variable, coordinates, name=name, indexes=indexes, fastpath=True)


def _decode_coordinates(nodes: list[Any], arrays: list[Any]) -> tuple[Any, Any]:
    """Return the variables and the indexes by name."""
    variables, indexes = {}, {}
    for key, index, parts in nodes:
        name, variable = _decode(key, arrays), _decode(["Variable", *parts], arrays)
        variables[name] = variable
        if index is not None:
            indexes[name] = _decode_index(index, name, variable)
            variables |= indexes[name].create_variables({name: variable})
    return variables, indexes


def _decode_index(description: dict[str, Any], name: Any, variable: Any) -> Any:
    index_type, pandas = import_module("xarray").core.indexes.PandasIndex, import_module("pandas")
    index = index_type.from_variables({name: variable}, options={})
    if "range" in description:
        index.index = pandas.RangeIndex(*description["range"], name=name)
    elif description.get("class") == "CFTimeIndex":
        index.index = import_module("xarray").CFTimeIndex(variable.data, name=name)
    elif "dtype" in description:
        index.index = pandas.Index(variable.data, description["dtype"], name=name)
    if description["frequency"]:
        labels = index.index
        frequency = pandas.tseries.frequencies.to_offset(description["frequency"])
        # The setter refuses a frequency that pandas has rounded. Its field depends on the release.
        (labels._data if hasattr(labels._data, "_freq") else labels)._freq = frequency
    return index
