"""Restart paths whose state a restore does not bring back, or does not clean up."""

import contextlib
import shutil
import sys

from testbed.cluster import Cluster
from testbed.regressions.scripts import IN_SCRATCH, create_arguments, write_file
from testbed.regressions.test_restored_initial_state import repeat_job_from_backup
from testbed.space import MIB, Space, create_command


def test_restore_notices_a_write_beside_a_new_file_of_a_linked_directory(
    space: Space, is_control: bool
) -> None:
    directory = space.create_directory()
    for name in ("RESTART", "spinup"):
        (directory / name).mkdir()
    (path := directory / "spinup/ocean").write_text("100")
    (directory / "RESTART/link").symlink_to(path.parent)
    with contextlib.closing(space.open()) as process:
        process.checkpoint_directory(directory / "RESTART", wait=True)
        path.write_text("101")
        if not is_control:
            path.with_name("ice").write_text("101")
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        process.restore_directory(directory / "RESTART")
        assert path.read_text() == "100"


def test_restore_notices_a_write_between_the_samples_of_a_link(
    space: Space, is_control: bool
) -> None:
    """The file is too large to be read completely."""
    (path := space.create_directory() / "RESTART").mkdir()
    (target := path.with_name("ocean")).write_bytes(contents := bytes(65 * MIB))
    (path / "ocean").symlink_to(target)
    with contextlib.closing(space.open()) as process, target.open("r+b") as file:
        process.checkpoint_directory(path, wait=True)
        file.seek(0 if is_control else MIB // 2)
        file.write(b"1")
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        process.restore_directory(path)
        is_unchanged = target.read_bytes() == contents
        assert is_unchanged


def test_successor_without_a_checkpoint_reads_no_file_of_the_crash(
    space: Space, is_control: bool
) -> None:
    path = space.create_directory() / "state"
    if is_control:
        path.write_text("100")
    with contextlib.closing(space.open()) as process:
        process.restore_file(path)
        path.write_text("101")
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        process.restore_file(path)
        assert not path.exists() or path.read_text() == "100"


def test_successor_accepts_a_timestamp_in_the_initial_file_of_its_setup(
    space: Space, is_control: bool
) -> None:
    """The file of the control is the same at each start."""
    program = f"""
        import os, pathlib, shutil, time, tuplelog
        shutil.rmtree("run", ignore_errors=True)
        os.mkdir("run")
        (path := pathlib.Path("run/state")).write_text(str({is_control} or time.time()))
        with tuplelog.open() as process:
            process.restore_file(path)
            if process.incarnation == 1:
                os.kill(os.getpid(), 9)
    """
    assert space.run_job("--max-failures", "3", *create_command(program)).returncode == 0


def test_record_of_a_finished_job_refuses_no_job_of_a_later_cluster(
    cluster: Cluster, is_control: bool
) -> None:
    """The second job is killed before its restore, except in the control."""
    program = f"""
        import os, pathlib, tuplelog
        path = pathlib.Path("state")
        with tuplelog.open() as process:
            if process.incarnation == 1 and path.read_text() == "1" and not {is_control}:
                os.kill(os.getpid(), 9)
            process.restore_file(path)
            path.write_text(str(int(path.read_text()) + 1))
    """
    (path := cluster.working_directory / "state").write_text("0")
    for _ in range(2):
        shutil.rmtree(cluster.directory, ignore_errors=True)
        cluster.start("--servers", "1", "--agents", "1")
        Space(cluster, "ocean").run_job("--max-failures", "3", *create_command(program))
        cluster.stop()
    assert path.read_text() == "2"


def test_cancelled_process_leaves_no_initial_state(space: Space, is_control: bool) -> None:
    (path := space.create_directory() / "restart").write_text("100")
    with contextlib.closing(space.open()) as process:
        process.restore_file(path)
        if is_control:
            process.checkpoint_file(path, wait=True)
    space.cluster.run_checked("process", "finish", "main", "--force")
    assert list(space.cluster.working_directory.rglob(".tuplelog-initial-*")) == []


def test_successor_accepts_a_delivery_that_was_in_progress_at_the_first_start(
    space: Space, is_control: bool
) -> None:
    (path := space.create_directory() / "member-1").mkdir()
    with contextlib.closing(space.open()) as process:
        if not is_control:
            (path / "namelist").write_text("100")
        process.restore_directory(path)
        (path / "state").write_text("100")
    is_restored = None
    with contextlib.closing(space.open()) as process, contextlib.suppress(ValueError):
        is_restored = process.restore_directory(path)
    assert is_restored is False


def test_successor_puts_no_result_without_the_target_of_an_initial_link(
    space: Space, is_control: bool
) -> None:
    write_file(space, "INPUT/forcing", "7")
    (path := space.cluster.working_directory / "RESTART").mkdir()
    (path / "forcing").symlink_to("../INPUT/forcing")
    script = f"""
        if [ ! -e RESTART/state ]; then
            ln -s "$home/INPUT" .
            touch RESTART/state
            tuplelog checkpoint --wait
        fi
        {"" if is_control else "crash_once model"}
        tuplelog tuple put forcing "$(cat RESTART/forcing || echo 0)"
    """
    space.run_job(*create_arguments(space, f"--max-failures 2 {IN_SCRATCH}", script))
    assert ("forcing", 0) not in space.read_all(("forcing", int))


def test_restored_job_starts_a_pending_worker_from_its_initial_file(
    cluster: Cluster, is_control: bool
) -> None:
    """In the control, both members have a checkpoint at the time of the backup."""
    program = """if True:
        import pathlib, time, tuplelog
        with tuplelog.open() as process:
            path = pathlib.Path(f"member-{process.rank}/day")
            if not process.restore_file(path):
                process.checkpoint_file(path, wait=True)
            print("started", flush=True)
            while not pathlib.Path("go").exists():
                time.sleep(0.1)
            path.write_text(str(int(path.read_text()) + 3))
            process.put(("result", int(path.read_text())))
    """
    space = repeat_job_from_backup(cluster, [sys.executable, "-c", program], 1 + is_control)
    space.wait_for_job_end(60)
    assert ("result", 6) not in space.read_all(("result", int))
