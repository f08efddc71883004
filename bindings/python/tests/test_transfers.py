"""Files and slices, from Python and from the command."""

import importlib
import json
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import run_tuplelog

from tuplelog import ANY, Process

# It has three chunks.
FIELD = numpy.arange(6 * 500 * 500.0).reshape(6, 500, 500)
INDEXES: list[Any] = [
    numpy.s_[2],
    numpy.s_[-1, 3:-3],
    numpy.s_[1:5:2, ::7, 490:900],
    numpy.s_[:, :, 17],
    numpy.s_[-9:, 4:2],
    numpy.s_[numpy.int64(5), 499, 499:],
    (),
]


@pytest.mark.parametrize(
    "array",
    [FIELD, numpy.asfortranarray(FIELD), FIELD.astype("i1"), FIELD.astype("i8").view("M8[s]")],
    ids=["rows", "columns", "short", "times"],
)
def test_slice_equals_that_of_numpy(process: Process, array: Any) -> None:
    process.put(("field", array, 7))
    for index in INDEXES:
        _, result, last_field = process.read_slice(("field", numpy.ndarray, ANY), index)
        assert (result.dtype, result.shape, last_field) == (array.dtype, array[index].shape, 7)
        assert numpy.array_equal(result, array[index])


def test_slice_of_a_masked_array_has_its_mask(process: Process) -> None:
    array = numpy.ma.array(FIELD, mask=FIELD % 3 == 0)
    process.put(("field", array))
    _, result = process.read_slice(("field", numpy.ndarray), numpy.s_[4, 2:4, :5])
    assert result.tolist() == array[4, 2:4, :5].tolist()


def test_invalid_slice_is_refused_and_the_handle_continues(process: Process) -> None:
    process.put_many([("plain", FIELD), ("labelled", importlib.import_module("xarray").Dataset())])
    cases: list[tuple[Any, Any, type[Exception], str]] = [
        (("plain", numpy.ndarray), numpy.s_[::-1], ValueError, "step of the slice is -1"),
        (("plain", numpy.ndarray), numpy.s_[..., 1], TypeError, "Ellipsis"),
        (("plain", numpy.ndarray), True, TypeError, "True"),
        (("plain", ANY), 1, ValueError, "no wildcard of the type array"),
        (("plain", numpy.ndarray), 6, ValueError, r"outside .* \[6, 500, 500\]"),
        (("labelled", numpy.ndarray), 0, ValueError, "read it whole"),
    ]
    for template, index, error_type, message in cases:
        with pytest.raises(error_type, match=message):
            process.read_slice(template, index)
    assert process.read_slice(("other", numpy.ndarray), 0, timeout=0) is None


def test_files_and_slices_pass_between_python_and_the_command(
    cluster: Path, space: str, process: Process, tmp_path: Path
) -> None:
    def run_call(call: str, *arguments: str | Path) -> Any:
        result = run_tuplelog(cluster, "tuple", call, "--json", "--space", space, *arguments)
        return json.loads(result.stdout) if result.stdout else result.stderr

    FIELD.tofile(source := tmp_path / "source")
    process.put_file(("day", 1), source)
    assert run_call("take", "--file", tmp_path / "taken", "day", "int") == ["day", 1]
    assert run_call("put", "--file", tmp_path / "taken", "day", "2") == ["day", 2]
    assert process.read_file(("day", int), tmp_path / "read") == ("day", 2)
    (link := tmp_path / "link").symlink_to("source")
    source.write_bytes(b"old")
    source.chmod(0o640)
    assert process.take_file(("day", int), link, timeout=60) == ("day", 2)
    assert (link.is_symlink(), source.stat().st_mode & 0o777) == (True, 0o640)
    is_intact = source.read_bytes() == (tmp_path / "read").read_bytes() == FIELD.tobytes()
    assert is_intact
    assert "cannot put the file" in run_call("put", "--file", tmp_path / "missing", "day")
    process.put(("field", FIELD))
    _, result = run_call("read", "--slice", "-1,2:4,7", "field", "array")
    assert (result["shape"], result["hex"]) == ([2], FIELD[-1, 2:4, 7].tobytes().hex())
