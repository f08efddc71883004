"""Checkpoints of named variables and of files."""

import pickle
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener

from tuplelog import Process


def test_variables_keep_their_types_shapes_and_order(
    process: Process, open_process: Opener
) -> None:
    assert process.restore_variables() is None
    variables: dict[str, Any] = {
        "int": -3,
        "float": -0.0,
        "bool": True,
        "str": "é",
        "bytes": b"\0",
        "row-major": numpy.arange(6, dtype="u2").reshape(2, 3),
        "column-major": numpy.arange(6, dtype="c8").reshape(2, 3).T,
        "empty": numpy.zeros((0, 2), bool),
        "0-d": numpy.array(7, "i1"),
        "float32": numpy.float32(0.1),
        "float64": numpy.float64(0.1),
    }
    expected = [pickle.dumps(item) for item in variables.items()]
    process.checkpoint(variables, wait=True)
    restored = open_process("worker").restore_variables()
    assert restored is not None
    assert [pickle.dumps(item) for item in restored.items()] == expected


def test_refused_checkpoint_leaves_the_previous_one(
    process: Process, open_process: Opener, tmp_path: Path
) -> None:
    process.checkpoint(b"previous", wait=True)
    invalid_mappings: list[Any] = [{"u": [1]}, {"u": numpy.ma.array([1])}, {("u",): 1}]
    for mapping in invalid_mappings:
        with pytest.raises(TypeError, match=r"variable.*u"):
            process.checkpoint(mapping)
    with pytest.raises(ValueError, match="the limit is 4294967296"):
        process.checkpoint({"u": numpy.zeros(4 << 30, "u1")})
    with (tmp_path / "large").open("wb") as file:
        file.truncate(5 << 30)
    for name, message in [("large", "the limit is"), ("missing", "missing"), ("", "regular file")]:
        with pytest.raises(ValueError, match=message):
            process.checkpoint_file(tmp_path / name)
    successor = open_process("worker")
    assert successor.restored_checkpoint == b"previous"
    with pytest.raises(ValueError, match="named variables"):
        successor.restore_variables()


def test_restart_file_that_is_truncated_at_sigkill_is_restored(
    cluster: Path, space: str, open_process: Opener, tmp_path: Path
) -> None:
    program = """if True:
        import os, pathlib, sys, tuplelog
        process, path = tuplelog.open(*sys.argv[1:]), pathlib.Path("restart.nc")
        assert not process.restore_file(path) and not path.exists()
        path.write_bytes(b"state" * 1_000_000)
        process.checkpoint_file(path, wait=True)
        path.write_bytes(b"sta")
        os.kill(os.getpid(), 9)
    """
    command = [sys.executable, "-c", program, str(cluster), space, "worker"]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode == -9
    with open_process("worker") as process:
        assert process.restore_file(tmp_path / "restart.nc")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"state" * 1_000_000]
