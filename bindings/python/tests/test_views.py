"""A restored array has the strides, the alignment and the kind of memory of the original."""

from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener, run_worker

from tuplelog import Process, _views


def restore_array(open_process: Opener, array: Any) -> Any:
    open_process("worker").checkpoint({"array": array}, wait=True)
    variables = open_process("worker").restore_variables()
    assert variables is not None
    return variables["array"]


ARRAYS: dict[str, Any] = {
    "big-endian without dimensions": numpy.array(3600.0, ">f8"),
    "big-endian and empty": numpy.zeros((0, 3), ">f8"),
    "big-endian": numpy.arange(3, dtype=">i4"),
    "complex128 at an odd float64": numpy.arange(9.0)[1:].view("c16"),
    "complex64 at an odd float32": numpy.arange(9, dtype="f4")[1:].view("c8"),
    "float64 at an odd float64": numpy.arange(9.0)[1:],
    "one reversed element": numpy.ones(1)[::-1],
    "one row of a wider array": numpy.ones((3, 8))[:1, :4],
    "one column-major row": numpy.ones((1, 5), order="F"),
    "column-major": numpy.ones((2, 5), order="F"),
    "contiguous": numpy.arange(4.0),
    "empty": numpy.zeros(0),
}


@pytest.mark.parametrize("array", ARRAYS.values(), ids=list(ARRAYS))
def test_restored_array_has_the_layout_of_the_original(open_process: Opener, array: Any) -> None:
    def describe_array(array: Any) -> tuple[object, ...]:
        strides = array.strides if array.size else None
        return array.dtype, array.shape, strides, array.ctypes.data % 16, array.tolist()

    restored = restore_array(open_process, array)
    assert describe_array(restored) == describe_array(array)
    if array.flags.owndata:
        restored.resize(20, refcheck=False)


def test_column_of_a_mapped_file_is_restored_without_memory_for_its_gaps(
    cluster: Path, space: str, tmp_path: Path
) -> None:
    path = tmp_path / "forcing.npy"
    numpy.lib.format.open_memmap(path, "w+", "f8", (1024, 1 << 18))[7, 3] = 5
    program = f"""if True:
        import resource
        resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
        state = process.restore_variables()
        state = state or {{"series": numpy.load({str(path)!r}, mmap_mode="r")[:, 3]}}
        process.checkpoint(state, wait=True)
        resident_bytes = int(open("/proc/self/statm").read().split()[1]) * resource.getpagesize()
        print(state["series"][7], state["series"].strides, resident_bytes < 512 << 20)
    """
    outputs = [run_worker(cluster, space, program, OPENBLAS_NUM_THREADS="1") for _ in range(3)]
    assert outputs[1:] == ["5.0 (2097152,) True\n"] * 2


def test_view_of_a_mapped_file_with_a_page_for_each_element_is_refused(
    process: Process, tmp_path: Path
) -> None:
    table = numpy.asarray(numpy.memmap(tmp_path / "table", "f8", "w+", shape=(1 << 18, 1024)))
    with pytest.raises(ValueError, match="compute with a copy"):
        process.checkpoint({"column": table[:, 3]})
    process.checkpoint({"rows": table[: 1 << 12, 1:-1]})


def test_sparse_view_of_a_copy_on_write_memmap_is_refused(process: Process, tmp_path: Path) -> None:
    numpy.memmap(tmp_path / "table", "f8", "w+", shape=(1 << 18, 1024))
    table = numpy.memmap(tmp_path / "table", "f8", "c", shape=(1 << 18, 1024))
    with pytest.raises(ValueError, match="compute with a copy"):
        process.checkpoint({"column": table[:, 3]})
    process.checkpoint({"rows": table[: 1 << 12, 1:-1], "column": table[:, 3].copy()})


def test_large_array_owns_its_memory_only_if_its_original_did(open_process: Opener) -> None:
    process = open_process("worker")
    process.put(("field", numpy.exp(0.7j * numpy.arange(65536))))
    taken = process.take(("field", numpy.ndarray))[1]
    state = {"taken": taken, "copied": taken.copy(), "reshaped": taken.copy().reshape(2, -1).T}
    process.checkpoint(state, wait=True)
    process.close()

    with open_process("worker") as successor:
        restored = successor.restore_variables()

    assert restored is not None
    for name, array in state.items():
        assert restored[name].flags.owndata == array.flags.owndata, name
        assert restored[name].strides == array.strides
        assert numpy.array_equal(restored[name], array)


def test_view_of_a_borrowed_array_does_not_depend_on_its_address() -> None:
    memory = numpy.zeros(65538)
    assert _views.list_views([memory[:-2]]) == _views.list_views([memory[2:]])
