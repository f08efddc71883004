"""A replay that restores or downloads a file over a later publication repeats that too."""

import contextlib
import time
from pathlib import Path

import pytest

import tuplelog
from testbed.space import Space
from testbed.waiting import wait_until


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


def wait_for_later_file_time(path: Path) -> None:
    """Linux takes file times from `CLOCK_REALTIME_COARSE`, which is clock 5."""
    wait_until(lambda: time.clock_gettime_ns(5) > path.stat().st_ctime_ns)


@pytest.mark.parametrize("cycle_count", [1, 3])
def test_replay_that_overwrites_its_publication_is_refused(space: Space, cycle_count: int) -> None:
    path = space.create_directory() / "state.nc"

    def run_program(background_path: Path) -> None:
        with contextlib.closing(space.open()) as process:
            for cycle in range(cycle_count):
                background_path.write_text(f"background {time.time_ns()}")
                publish_text(process, path, f"analysis {cycle}")

    run_program(path)
    for _ in range(2):
        wait_for_later_file_time(path)
        with pytest.raises(tuplelog.Error, match="overwritten during this replay"):
            run_program(path)
    path.unlink()
    run_program(path.with_name("background.nc"))
    assert path.read_text() == f"analysis {cycle_count - 1}"


@pytest.mark.parametrize("change", ["publish", "append", "touch", "chmod", "write"])
def test_replay_keeps_a_change_of_another_process(space: Space, change: str) -> None:
    """Only a write in place looks like one of the replay, and only to that replay."""
    path = space.create_directory() / "status"
    with contextlib.closing(space.open()) as process:
        publish_text(process, path, "idle")
        publish_text(process, path, "busy")
    wait_for_later_file_time(path)
    with contextlib.closing(space.open()) as process, space.open("other") as other:
        {
            "publish": lambda: publish_text(other, path, "idle"),
            "append": lambda: path.write_text("busy, idle"),
            "touch": path.touch,
            "chmod": lambda: path.chmod(0o640),
            "write": lambda: path.write_text("idle"),
        }[change]()
        expected_text = path.read_text()
        publish_text(process, path, "idle")
        refusal = pytest.raises(tuplelog.Error, match="overwritten during this replay")
        with refusal if change == "write" else contextlib.nullcontext():
            # The contents of a file need not be deterministic.
            publish_text(process, path, "BUSY" if change == "chmod" else "busy")
    wait_for_later_file_time(path)
    with contextlib.closing(space.open()) as process:
        publish_text(process, path, "idle")
        publish_text(process, path, "busy")
    assert path.read_text() == expected_text
    assert list(path.parent.iterdir()) == [path]
