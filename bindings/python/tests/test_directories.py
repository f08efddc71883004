"""Checkpoints of directories. The tests of the Rust client cover their contents."""

import contextlib
from pathlib import Path

import pytest
from conftest import Opener


def test_directory_is_restored_after_a_checkpoint_and_after_a_suspension(
    open_process: Opener, tmp_path: Path
) -> None:
    with contextlib.closing(open_process("worker")) as process:
        path = process.restart_path
        assert not process.restore_directory(path)
        path.mkdir()
        with (path / "step").open("w") as file:
            file.write("1")
            with pytest.raises(ValueError, match='"step": it is open for writing'):
                process.checkpoint_directory(path)
        process.checkpoint_directory(path, wait=True)
    with contextlib.closing(open_process("worker")) as process:
        with pytest.raises(ValueError, match="call `restore_directory`"):
            process.restore_file(tmp_path / "file")
        path = tmp_path / "RESTART"
        assert process.restore_directory(path)
        assert (path / "step").read_text() == "1"
        (path / "step").write_text("2")
        with pytest.raises(SystemExit, match="75"):
            process.suspend_directory(str(path))
    with open_process("worker") as process:
        assert process.restore_directory(process.restart_path)
        assert (process.restart_path / "step").read_text() == "2"
