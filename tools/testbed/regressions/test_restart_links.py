"""The program's own restart files are not taken for inputs, nor for initial files."""

import contextlib
import os
import shutil

import pytest

from testbed.cluster import Cluster
from testbed.space import MIB, Space, create_command


def test_restore_writes_through_a_link_that_the_program_renews(space: Space) -> None:
    program = """
    import os, pathlib, time, tuplelog
    path, link = pathlib.Path("model.restart"), pathlib.Path("latest")
    with tuplelog.open() as process:
        step, total = map(int, path.read_text().split()) if process.restore_file(link) else (0, 0)
        while step < 4:
            step, total = step + 1, total + process.take(("input", int))[1]
            path.write_text(f"{step} {total}")
            # As `ln -sf` does after the model has exited.
            while not link.exists() or link.lstat().st_mtime_ns <= path.stat().st_mtime_ns:
                link.unlink(missing_ok=True)
                link.symlink_to(path)
                time.sleep(0.01)
            if step == 3 and not os.path.exists("killed"):
                open("killed", "w").close()
                os.kill(os.getpid(), 9)
            process.checkpoint_file(link, wait=True)
        process.put(("total", total))
    """
    with space.open("producer") as producer:
        for value in (1, 10, 100, 1000):
            producer.put(("input", value))
    result = space.run_job("--max-failures", "2", *create_command(program))
    totals = space.read_all(("total", int))
    assert (result.returncode, totals) == (0, [("total", 1111)]), result.stdout


@pytest.mark.parametrize("is_input", [False, True])
def test_checkpoint_refuses_a_second_link_to_a_new_file(space: Space, is_input: bool) -> None:
    (path := space.create_directory() / "RESTART").mkdir()
    (path / "ocean").symlink_to(link := path.with_name("latest"))

    def save_day(day: int) -> None:
        (target := link.with_name(f"day-{day}")).write_text(str(day))
        if is_input:
            os.utime(target, (1, 1))
        link.unlink(missing_ok=True)
        link.symlink_to(target)
        process.checkpoint_directory(path, wait=True)

    for day in (2, 3):
        with contextlib.closing(space.open()) as process:
            if not process.restore_directory(path):
                save_day(1)
            refusal = pytest.raises(ValueError, match="has changed since the last checkpoint")
            with contextlib.nullcontext() if is_input else refusal:
                save_day(day)


@pytest.mark.parametrize("is_below_link", [False, True])
@pytest.mark.parametrize("cycle_count", [1, 2])
def test_restore_refuses_a_write_between_the_samples_but_no_touch(
    space: Space, is_below_link: bool, cycle_count: int
) -> None:
    directory = space.create_directory()
    for name in ("RESTART", "spinup"):
        (directory / name).mkdir()
    path, target = directory / "RESTART", directory / "spinup/ocean"
    target.touch()
    os.truncate(target, 16 * MIB)
    (path / "link").symlink_to(target.parent if is_below_link else target)

    def write_state(value: int) -> None:
        with target.open("r+b") as file:
            file.seek(MIB // 2)
            file.write(bytes([value]))

    with contextlib.closing(space.open()) as process:
        for cycle in range(cycle_count):
            write_state(cycle)
            process.checkpoint_directory(path, wait=True)
    target.touch()
    # The checkpoints of successors must not return to samples.
    for _ in range(2):
        with contextlib.closing(space.open()) as process:
            assert process.restore_directory(path)
            process.checkpoint_directory(path, wait=True)
    write_state(cycle_count)
    with contextlib.closing(space.open()) as process:
        with pytest.raises(ValueError, match="has changed since the checkpoint"):
            process.restore_directory(path)
        write_state(cycle_count - 1)
        assert process.restore_directory(path)


def test_record_of_initial_files_belongs_to_a_restored_cluster_but_to_no_new_one(
    cluster: Cluster,
) -> None:
    (path := cluster.working_directory / "state").write_text("100")
    space = Space(cluster, "ocean")
    for _ in range(2):
        shutil.rmtree(cluster.directory, ignore_errors=True)
        cluster.start("--servers", "1")
        with contextlib.closing(space.open()) as process:
            assert not process.restore_file(path)
            path.write_text(path.read_text() + "1")
        cluster.stop()
    cluster.run_checked("backup", "--dir", "cluster", "backup")
    shutil.rmtree(cluster.directory)
    cluster.run_checked("restore", "backup", "--dir", "cluster")
    cluster.run_checked("local", "start", "--dir", "cluster")
    with (
        contextlib.closing(space.open()) as process,
        pytest.raises(ValueError, match="has changed since its first start"),
    ):
        process.restore_file(path)
