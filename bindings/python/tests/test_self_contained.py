"""A value whose meaning is not in its bytes is refused."""

import array
import collections
import ctypes
import enum
import io
import pickle
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener

from tuplelog import Process


class ArrayWithUnit(numpy.ndarray[Any, Any]):
    unit = "km"


class FloatWithUnit(float):
    def __init__(self, _: float) -> None:
        self.unit = "km"


class NumberOrPointer(ctypes.Union):
    _fields_ = (("number", ctypes.c_double), ("cells", ctypes.POINTER(ctypes.c_double)))


class Position(ctypes.Structure):
    _fields_ = (("X", ctypes.c_double), ("z", ctypes.c_int * 2))


class Side(enum.IntEnum):
    NORTH = 1


OBJECTS = numpy.array([7, 2**100])
MASKED: Any = numpy.ma.masked_less(numpy.arange(4.0), 2)
REFUSED_VALUES: dict[str, Any] = {
    "object array": OBJECTS,
    "view of an object array": OBJECTS.data,
    "cast of an object array": OBJECTS.data.cast("B"),
    "bytes of an object array": numpy.frombuffer(OBJECTS, "u1")[8:],
    "bytes of a view of an object array": numpy.frombuffer(OBJECTS.data, "u1"),
    "record with an object": numpy.zeros(2, [("step", "i8"), ("name", "O")]),
    "view of a masked array": memoryview(pickle.PickleBuffer(memoryview(MASKED))),
    "array subclass": numpy.ones(3).view(ArrayWithUnit),
    "float subclass": FloatWithUnit(1.5),
    "C strings": (ctypes.c_char_p * 1)(b"text"),
    "unions with a pointer": memoryview((NumberOrPointer * 2)()),
}
if int(numpy.__version__.split(".")[0]) >= 2:
    REFUSED_VALUES["variable-length strings"] = numpy.array(["text" * 20], "T")


@pytest.mark.parametrize("value", REFUSED_VALUES.values(), ids=list(REFUSED_VALUES))
def test_refused_value_leaves_the_last_checkpoint(open_process: Opener, value: Any) -> None:
    process = open_process("worker")
    process.checkpoint(b"valid", wait=True)
    with pytest.raises(TypeError, match="pickle"):
        process.checkpoint(value, wait=True)
    with pytest.raises(TypeError):
        process.record(value)
    for call in (process.put, process.try_take):
        with pytest.raises(TypeError):
            call(("state", value))
    assert process.sequence == 0
    assert open_process("worker").restored_checkpoint == b"valid"


def test_plain_buffer_of_any_type_is_a_checkpoint(open_process: Opener) -> None:
    values: list[Any] = [
        numpy.arange(3) * 1j,
        numpy.ones(2, [("O2", "f8"), ("Z", "i4")]).view(numpy.recarray),
        numpy.float32(1),
        array.array("d", [1, 2]),
        Position(1.0),
        io.BytesIO(b"state").getbuffer(),
    ]
    for value in values:
        open_process("worker").checkpoint(value, wait=True)
        assert open_process("worker").restored_checkpoint == memoryview(value).tobytes()


def test_subclass_without_further_state_is_a_field(process: Process) -> None:
    process.put((numpy.str_("halo"), Side.NORTH, numpy.float64(0.5)))
    assert process.try_take(("halo", 1, 0.5)) == ("halo", 1, 0.5)


def test_variable_that_would_be_restored_as_another_type_is_refused(
    open_process: Opener, tmp_path: Path
) -> None:
    process, mapped = open_process("worker"), numpy.memmap(tmp_path / "out", "f8", "w+", shape=4)
    process.checkpoint({"copy": mapped.copy(), "elements": numpy.asarray(mapped)}, wait=True)
    for value in (Side.NORTH, mapped, mapped[1:]):
        with pytest.raises(TypeError, match="would be restored"):
            process.checkpoint({"state": value})
    assert list(open_process("worker").restore_variables() or {}) == ["copy", "elements"]


@pytest.mark.parametrize("base", [dict, collections.OrderedDict, collections.UserDict])
@pytest.mark.parametrize("namespace", [{}, {"__slots__": ("step",)}])
def test_mapping_with_attributes_is_refused(
    process: Process, base: type, namespace: dict[str, Any]
) -> None:
    state = type("State", (base,), namespace)(time=0.5)
    process.checkpoint(state)
    state.step = 7
    with pytest.raises(TypeError, match=r"attributes \['step'\]"):
        process.checkpoint(state)


def test_mapping_whose_attributes_are_its_items_is_a_checkpoint(open_process: Opener) -> None:
    state = type("State", (dict,), {})()
    state.__dict__ = state
    state.step = 7
    open_process("worker").checkpoint(state, wait=True)
    assert open_process("worker").restore_variables() == {"step": 7}


def test_mapping_with_getattr_and_without_attributes_is_a_checkpoint(open_process: Opener) -> None:
    state = type("State", (dict,), {"__slots__": (), "__getattr__": dict.__getitem__})(step=7)
    open_process("worker").checkpoint(state, wait=True)
    assert open_process("worker").restore_variables() == {"step": 7}
