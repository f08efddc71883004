"""Seeded arrays of any element type, strides and order, through every call that stores one.

A checkpoint replaces an array, so the restored one must compute the bits of the original. A put or
a collective sends the elements, and the received array must compute the same bits in a replay.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy
import pytest
from conftest import Opener
from numpy.lib.stride_tricks import sliding_window_view

from tuplelog import ANY, Group, Process

SUPPORTED_DTYPES = [
    *("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "?", "c8", "c16"),
    *("f4", "f8") * 4,
]
UNSUPPORTED_DTYPES = ["f2", "g", "G", "U2", "S2", "O"]
SEED_COUNT = int(os.environ.get("TUPLELOG_TEST_SEED_COUNT", "8"))
ARRAYS_PER_SEED = 50


def generate_array(random: numpy.random.Generator) -> Any:
    dtypes = SUPPORTED_DTYPES if random.random() < 0.9 else UNSUPPORTED_DTYPES
    dtype = numpy.dtype(str(random.choice(dtypes)))
    if random.random() < 0.15:
        dtype = dtype.newbyteorder(">")
    rank = int(random.integers(5))
    # Some arrays are longer than the buffer of a reduction, which has 8,192 elements.
    max_extent = int(30_000 ** (1 / max(rank, 1)))
    shape = [int(random.choice([0, 1, max_extent], p=[0.02, 0.1, 0.88])) for _ in range(rank)]
    shape = [extent - int(random.integers(extent // 2 + 1)) for extent in shape]
    elements = random.normal(size=shape) * 10 ** random.uniform(0, 2, size=shape)
    if dtype.kind not in "fc":
        elements = numpy.asarray(elements).astype("i8")
    array = numpy.array(elements + (1j * elements / 3 if dtype.kind == "c" else 0)).astype(dtype)
    if dtype.kind != "O" and random.random() < 0.1:
        unaligned = numpy.ndarray(shape, dtype, bytearray(array.nbytes + 1), 1)
        unaligned[...] = array
        array = unaligned
    for _ in range(random.integers(4) if rank else 0):
        array = select_view(random, array)
    return array


def select_view(random: numpy.random.Generator, array: Any) -> Any:
    match random.integers(6):
        case 0:
            return array.transpose(random.permutation(array.ndim))
        case 1:
            return array.T
        case 2:
            return array[tuple(slice(None, None, random.choice([1, 2, -1])) for _ in array.shape)]
        case 3:
            return array[tuple(slice(random.integers(2), None) for _ in array.shape)]
        case 4:
            return numpy.broadcast_to(array, (2, *array.shape))
        case _:
            return sliding_window_view(array, 2, axis=0) if len(array) > 1 else array


def describe_elements(array: Any) -> tuple[object, ...]:
    dtype = array.dtype.newbyteorder("<")
    return dtype, array.shape, array.astype(dtype).tobytes()


def compute_results(array: Any) -> list[bytes]:
    """Return results whose rounding or order depends on the memory of `array`."""
    results = [array.sum(), (array * array).sum(), array.ravel("K"), array.ravel("A")]
    results += [array.sum(axis) for axis in range(array.ndim)]
    if array.ndim in (1, 2):
        results.append(array @ numpy.ones(array.shape[-1], array.dtype))
    return [numpy.asarray(result).tobytes() for result in results]


def send_array(process: Process, rank: int, array: Any) -> list[Any]:
    """Return `array` as each call returns it. The other rank of the pair must call this too."""
    pair = Group("pair", ["worker", "peer"])
    process.put(("array", rank, array))
    gathered = process.gather(array, 0, pair) or [array, array]
    operation: Any = "or" if array.dtype.kind == "b" else "sum"
    return [
        process.take(("array", rank, ANY))[2],
        process.broadcast(array, 1, pair),
        *gathered,
        process.allgather(array, pair)[1],
        process.allreduce(array, operation, Group("single", [process.name])),
    ]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_array_computes_the_same_bits_after_a_recovery_or_is_refused(
    process: Process, open_process: Opener, seed: int
) -> None:
    random = numpy.random.default_rng(seed)
    arrays = {}
    for index in range(ARRAYS_PER_SEED):
        array = generate_array(random)
        if array.dtype.newbyteorder("=") in map(numpy.dtype, SUPPORTED_DTYPES):
            arrays[str(index)] = array
            continue
        with pytest.raises(TypeError, match="dtype"):
            send_array(process, 0, array)
        with pytest.raises(TypeError, match="dtype"):
            process.checkpoint({"array": array})
    assert process.sequence == 0
    process.checkpoint(arrays, wait=True)
    with open_process("peer") as peer, ThreadPoolExecutor() as executor:
        sending = executor.submit(lambda: [send_array(peer, 1, array) for array in arrays.values()])
        received = {name: send_array(process, 0, array) for name, array in arrays.items()}
        sending.result()

    with contextlib.closing(open_process("worker")) as successor:
        restored = successor.restore_variables()
        assert restored is not None
        for name, array in arrays.items():
            assert restored[name].dtype == array.dtype, name
            assert describe_elements(restored[name]) == describe_elements(array), name
            assert compute_results(restored[name]) == compute_results(array), name
            replayed = send_array(successor, 0, restored[name])
            for live, repeated in zip(received[name], replayed, strict=True):
                assert describe_elements(live) == describe_elements(array), name
                assert compute_results(repeated) == compute_results(live), name
