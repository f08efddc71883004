"""A replay that restores or downloads a file over a later publication repeats that too."""

import contextlib
import os
import time
from pathlib import Path

import pytest

import tuplelog
from testbed.space import Space


def publish_text(process: tuplelog.Process, path: Path, text: str) -> None:
    process.create_staging_path(path).write_text(text)
    process.publish(path)


@pytest.mark.parametrize("method", ["take_file", "read_file"])
def test_replayed_download_keeps_each_later_publication(space: Space, method: str) -> None:
    (path := space.create_directory() / "state.nc").write_text("background")
    with space.open("producer") as producer:
        producer.put_file(("state",), path)
    for _ in range(3):
        with contextlib.closing(space.open()) as process:
            getattr(process, method)(("state",), path)
            for cycle in range(2):
                publish_text(process, path, f"analysis {cycle}")
                assert path.read_text() == f"analysis {cycle}"
                assert list(path.parent.iterdir()) == [path]


def test_replay_keeps_a_file_that_has_replaced_its_download(space: Space) -> None:
    (path := space.create_directory() / "state.nc").write_text("background")
    with space.open("producer") as producer:
        producer.put_file(("state",), path)
    for is_replay in (False, True):
        with contextlib.closing(space.open()) as process:
            process.read_file(("state",), path)
            if is_replay:
                with space.open("other") as other:
                    publish_text(other, path, "newer")
            publish_text(process, path, "analysis")
    assert path.read_text() == "newer"


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_published_restart_file_has_the_state_of_the_replay(
    space: Space, has_checkpoint: bool
) -> None:
    """A `checkpoint_file` may follow each `publish`."""
    path = space.create_directory() / "restart.nc"
    for _ in range(3):
        with contextlib.closing(space.open()) as process:
            if not process.restore_file(path) and has_checkpoint:
                path.write_text("0")
                process.checkpoint_file(path, wait=True)
            for step in ("1", "2"):
                publish_text(process, path, step)
                assert path.read_text() == step


def test_restore_through_a_link_keeps_a_published_file(space: Space) -> None:
    link = space.create_directory() / "latest.nc"
    for _ in range(2):
        with contextlib.closing(space.open()) as process:
            for day in (2, 3) if process.restore_file(link) else (1, 2, 3):
                publish_text(process, path := link.with_name(f"restart-{day}.nc"), str(day))
                link.unlink(missing_ok=True)
                link.symlink_to(path)
                # The file must not be older than its link, or a restore replaces that.
                path.touch()
                if day == 1:
                    process.checkpoint_file(link, wait=True)
                assert link.read_text() == str(day)


@pytest.mark.parametrize("has_placeholder", [False, True])
def test_replay_may_change_a_path_that_each_cycle_publishes(
    space: Space, has_placeholder: bool
) -> None:
    path = space.create_directory() / "latest.txt"
    for cycle_count in (3, 4):
        with contextlib.closing(space.open()) as process:
            for cycle in range(cycle_count):
                if has_placeholder:
                    path.write_text("running")
                publish_text(process, path, f"cycle {cycle}, created at {time.time_ns()}")
                os.utime(path, (cycle, cycle))
    assert path.read_text().startswith("cycle 3")
