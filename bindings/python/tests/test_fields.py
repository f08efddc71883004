"""The conversion of fields, templates and other arguments."""

import math
import struct
from collections.abc import Callable, Iterator
from typing import Any

import numpy
import pytest
from numpy.typing import NDArray

from tuplelog import ANY, Process

GRID = numpy.arange(6000.0).reshape(1000, 6)


def test_builtin_fields_keep_their_values_and_types(process: Process) -> None:
    fields = ("λ\0", -(2**63), 2**63 - 1, True, -0.0, math.inf, b"", b"\xff" * 100_000)
    process.put(fields)
    taken = process.take(tuple(type(field) for field in fields))
    assert repr(taken) == repr(fields)


def test_types_never_match_across_each_other(process: Process) -> None:
    process.put(("value", 1))
    for pattern in (True, 1.0, "1", b"1", bool, float, str, bytes, numpy.ndarray):
        assert process.try_read(("value", pattern)) is None
    assert process.read(("value", int)) == process.take([ANY, ANY]) == ("value", 1)


def test_numpy_scalars_and_buffers_become_builtin_fields(process: Process) -> None:
    process.put((numpy.int32(1), numpy.float32(0.5), numpy.bool_(True), bytearray(b"a")))
    assert (
        repr(process.take((numpy.uint8(1), ANY, ANY, memoryview(b"a")))) == "(1, 0.5, True, b'a')"
    )


@pytest.mark.parametrize(
    "array",
    [
        *(GRID.astype(dtype) for dtype in ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8")),
        *(GRID.astype(dtype) for dtype in ("f4", "f8", "c8", "c16", ">f8")),
        numpy.asfortranarray(GRID),
        GRID[::-3, 1:4],
        GRID[:, 2],
        GRID % 7 > 2,
        (GRID % 7 > 2).T,
        numpy.broadcast_to(1.0, (3,)),
        numpy.zeros((0, 3)),
        numpy.array(2.5),
        numpy.arange(600_000.0).reshape(10, 20, 30, 100),
    ],
    ids=lambda array: f"{array.dtype}{array.shape}{array.strides}",
)
def test_array_keeps_its_values_shape_and_order(process: Process, array: NDArray[Any]) -> None:
    process.put(("odd offset", array))
    assert process.try_read(("odd offset", array)) is not None
    _, taken = process.take(("odd offset", numpy.ndarray))
    assert (taken.shape, taken.dtype) == (array.shape, array.dtype.newbyteorder("="))
    assert numpy.array_equal(taken, array)
    assert taken.flags.f_contiguous if array.flags.f_contiguous else taken.flags.c_contiguous
    assert taken.flags.aligned
    assert taken.flags.writeable


def test_generator_may_refill_one_array(process: Process) -> None:
    def generate_rows() -> Iterator[tuple[str, NDArray[Any]]]:
        row = numpy.zeros(3)
        for value in range(3):
            row[:] = value
            yield ("row", row)

    process.put_many(generate_rows())
    assert [row[0] for _, row in process.take_many(("row", ANY), 9)] == [0, 1, 2]


def test_tuple_of_many_chunks_is_accepted(process: Process) -> None:
    payload = struct.pack("<4I", 1, 2, 3, 4) * ((4 << 20) + 1)
    process.put((payload,))
    is_intact = process.take((bytes,)) == (payload,)
    assert is_intact


def test_array_of_many_chunks_is_returned_without_a_copy(process: Process) -> None:
    array = numpy.arange(3e6)
    process.put(("odd offset", b"id", array))
    _, _, read = process.read(("odd offset", bytes, numpy.ndarray))
    assert not isinstance(read.base, bytearray)
    assert read.flags.aligned
    read += 1
    assert numpy.array_equal(process.take((ANY, ANY, ANY))[2], array)
    assert numpy.array_equal(read, array + 1)


INVALID_CALLS: list[tuple[Callable[[Any], object], type[Exception], str]] = [
    (lambda process: process.put("task"), TypeError, "tuple of fields, not str"),
    (lambda process: process.put_many(("task", 1)), TypeError, "tuple of fields"),
    (lambda process: process.put((None,)), TypeError, "NoneType"),
    (lambda process: process.put(([1],)), TypeError, "list"),
    (lambda process: process.put((ANY,)), TypeError, "only in a template"),
    (lambda process: process.put((int,)), TypeError, "only in a template"),
    (lambda process: process.put((GRID.astype("O"),)), TypeError, "dtype object"),
    (lambda process: process.put(("a", 1, {})), TypeError, "^field 2: .*dict"),
    (lambda process: process.put_many([(1,), (1, 2**63)]), ValueError, "^item 1: field 1: "),
    (lambda process: process.take(("a", None)), TypeError, "^field 1: .*tuplelog.ANY"),
    (lambda process: process.put((GRID.astype("f2"),)), TypeError, "dtype f2"),
    (lambda process: process.put((numpy.ma.masked,)), TypeError, "mask"),
    (lambda process: process.take((list,)), TypeError, "not a wildcard"),
    (lambda process: process.take((1,), "1"), TypeError, "real number"),
    (lambda process: process.checkpoint("text"), TypeError, "bytes-like"),
    (lambda process: process.spawn("child", "true"), TypeError, "list of arguments"),
    (lambda process: process.put(()), ValueError, "0 fields"),
    (lambda process: process.put((0,) * 65), ValueError, "65 fields"),
    (lambda process: process.put((2**63,)), ValueError, "64 signed bits"),
    (lambda process: process.put(("\ud800",)), ValueError, "surrogate"),
    (lambda process: process.put((bytes((4 << 30) + 1),)), ValueError, "4294967297.*4294967296"),
    (lambda process: process.take((1,), -1), ValueError, "timeout is -1"),
    (lambda process: process.read((1,), math.nan), ValueError, "timeout is NaN"),
    (lambda process: process.take_many((1,), -1), ValueError, "max_count is -1"),
    (lambda process: process.spawn("child", []), ValueError, "command is empty"),
    (
        lambda process: process.checkpoint(numpy.broadcast_to(0.0, (1 << 30,))),
        ValueError,
        "8589934592.*4294967296",
    ),
]


@pytest.mark.parametrize(("call", "error_type", "message"), INVALID_CALLS)
def test_invalid_argument_is_refused_and_the_handle_continues(
    process: Process, call: Callable[[Any], object], error_type: type[Exception], message: str
) -> None:
    with pytest.raises(error_type, match=message):
        call(process)
    process.put(("valid",))
    assert process.sequence == 1
