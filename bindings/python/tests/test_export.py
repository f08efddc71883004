"""NumPy reads what `tuplelog tuple export` and `tuplelog process export` write."""

import json
import subprocess
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import run_command

import tuplelog

DTYPES = ["?", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8", "c8", "c16"]
VALUES: dict[str, Any] = {
    **{f"dtype-{dtype}": numpy.arange(6).astype(dtype).reshape(2, 3) for dtype in DTYPES},
    "column_major": numpy.asfortranarray(numpy.arange(24.0).reshape(2, 3, 4)),
    "chunked": numpy.random.default_rng(0).random(1 << 19),
    "empty": numpy.zeros((0, 3)),
    "step": -7,
    "time": -0.0,
    "is_spun_up": True,
    "title": "Süd 🌊",
    "empty_title": "",
    "../bytes.npy": b"\x00\xff\x00",
}


def assert_identical(actual: Any, value: Any) -> None:
    expected = numpy.frombuffer(value, "u1") if isinstance(value, bytes) else numpy.asarray(value)
    if isinstance(value, str):
        assert actual.item() == value
    else:
        assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
        assert actual.flags.f_contiguous == expected.flags.f_contiguous
        assert actual.tobytes() == expected.tobytes()


def test_exported_tuples_keep_their_types_and_stay_in_the_space(
    process: tuplelog.Process, cluster: Path, space: str, tmp_path: Path
) -> None:
    process.put_many([("other", 1), *(("result", name, value) for name, value in VALUES.items())])
    path = tmp_path / "results.npz"
    command = ["tuple", "export", "--cluster", str(cluster), "--space", space, "--json", str(path)]

    count = json.loads(run_command(*command, "result", "str", "any"))["tuple_count"]

    with numpy.load(path) as archive:
        actual = {archive[f"{index}/1"].item(): archive[f"{index}/2"] for index in range(count)}
    assert (count, actual.keys()) == (len(VALUES), VALUES.keys())
    for name, value in VALUES.items():
        assert_identical(actual[name], value)
    assert len(process.read_all(("result", str, tuplelog.ANY))) == count
    with pytest.raises(subprocess.CalledProcessError):
        run_command(*command)
    path.unlink()
    assert json.loads(run_command(*command))["tuple_count"] == count + 1


def test_checkpoint_is_exported_without_fencing_its_process(
    process: tuplelog.Process, cluster: Path, space: str, tmp_path: Path
) -> None:
    command = ["process", "export", "--cluster", str(cluster), "--space", space, "worker"]
    with pytest.raises(subprocess.CalledProcessError):
        run_command(*command, tmp_path / "missing.npz")
    process.checkpoint(VALUES, wait=True)

    run_command(*command, tmp_path / "state.npz")
    process.put(("after", 1))
    process.checkpoint(b"restart file", wait=True)
    with pytest.raises(subprocess.CalledProcessError):
        run_command(*command, tmp_path / "unnamed.npz")
    run_command(*command, tmp_path / "restart", "--format", "raw")

    assert sorted(path.name for path in tmp_path.iterdir()) == ["restart", "state.npz"]
    assert (tmp_path / "restart").read_bytes() == b"restart file"
    with numpy.load(tmp_path / "state.npz") as archive:
        assert archive.files == list(VALUES)
        for name, value in VALUES.items():
            assert_identical(archive[name], value)
