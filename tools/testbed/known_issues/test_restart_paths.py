"""Restart paths whose state a restore does not bring back, or does not clean up."""

import contextlib
import shutil

import pytest

from testbed.space import Space


def test_restore_notices_a_write_below_a_linked_directory(space: Space, is_control: bool) -> None:
    directory = space.create_directory()
    for name in ("RESTART", "spinup"):
        (directory / name).mkdir()
    (path := directory / "spinup/ocean").write_text("100")
    (directory / "RESTART/link").symlink_to(path if is_control else path.parent)
    with contextlib.closing(space.open()) as process:
        process.checkpoint_directory(directory / "RESTART", wait=True)
        path.write_text("101")
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        process.restore_directory(directory / "RESTART")
        assert path.read_text() == "100"


@pytest.mark.parametrize("trigger", ["cold start", "recreated parent"])
def test_successor_without_a_checkpoint_reads_no_file_of_the_crash(
    space: Space, is_control: bool, trigger: str
) -> None:
    (path := space.create_directory() / "RESTART/state").parent.mkdir()
    if is_control or trigger != "cold start":
        path.write_text("100")
    with contextlib.closing(space.open()) as process:
        process.restore_file(path)
        if not is_control and trigger == "recreated parent":
            shutil.rmtree(path.parent)
            path.parent.mkdir()
        path.write_text("101")
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        process.restore_file(path)
        assert not path.exists() or path.read_text() == "100"


def test_cancelled_process_leaves_no_initial_state(space: Space, is_control: bool) -> None:
    (path := space.create_directory() / "restart").write_text("100")
    with contextlib.closing(space.open()) as process:
        process.restore_file(path)
        if is_control:
            process.checkpoint_file(path, wait=True)
    space.cluster.run_checked("process", "finish", "main", "--force")
    assert list(path.parent.glob(".tuplelog-initial-*")) == []
