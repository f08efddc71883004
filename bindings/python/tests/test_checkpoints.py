"""Checkpoints of named variables and of files."""

import contextlib
import logging
import os
import pickle
import shutil
import stat
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener, find_job, run_command, run_job, run_worker, start_cluster

import tuplelog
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
    invalid_mappings: list[Any] = [{"u": [1]}, {"u": numpy.ma.array(["a"])}, {("u",): 1}]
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


def get_replay_variables(writable_directory: Path) -> dict[str, Any]:
    return {
        "TUPLELOG_READ_ONLY_REPLAY": "1",
        "TUPLELOG_REPLAY_WRITABLE_DIRECTORIES": str(writable_directory),
    }


@pytest.mark.parametrize("is_private", [False, True])
def test_replay_cannot_replace_the_restart_file_of_the_live_worker(
    cluster: Path, space: str, process: Process, tmp_path: Path, is_private: bool
) -> None:
    path = process.restart_path if is_private else tmp_path / "restart.nc"
    path.write_text("step 2")
    process.checkpoint_file(path, wait=True)
    path.write_text("step 4")

    replay_path = "process.restart_path" if is_private else repr(str(path))
    program = f"process.restore_file({replay_path}); print(open({replay_path}).read())"
    output = run_worker(cluster, space, program, **get_replay_variables(tmp_path))
    process.checkpoint_file(path, wait=True)

    with tuplelog.open(cluster, space, "worker") as successor:
        assert successor.restored_checkpoint == b"step 4"
    assert ("step 2" if is_private else "another handle uses it") in output


def test_restore_into_a_directory_that_the_worker_has_emptied_is_not_committed(
    cluster: Path, space: str, process: Process, tmp_path: Path
) -> None:
    path = tmp_path / "restart" / "model.nc"

    def write_step(step: int) -> None:
        shutil.rmtree(path.parent, ignore_errors=True)
        path.parent.mkdir()
        path.write_text(f"step {step}")

    write_step(2)
    process.checkpoint_file(path, wait=True)
    write_step(4)
    program = f"process.restore_file({str(path)!r})"
    run_worker(cluster, space, program, **get_replay_variables(tmp_path))

    for _ in range(2):
        with pytest.raises(ValueError, match="another handle uses it"):
            process.checkpoint_file(path, wait=True)
    write_step(6)
    process.checkpoint_file(path, wait=True)
    with tuplelog.open(cluster, space, "worker") as successor:
        assert successor.restored_checkpoint == b"step 6"


def test_fenced_handle_cannot_restore_over_its_successor(
    process: Process, open_process: Opener, tmp_path: Path
) -> None:
    process.checkpoint(b"old", wait=True)
    path, fenced = tmp_path / "restart.nc", open_process("worker")
    with contextlib.closing(fenced):
        assert fenced.restore_file(path)
        with open_process("worker") as successor:
            assert successor.restore_file(path)
            path.write_text("new")
            with pytest.raises(ValueError, match="another handle uses it"):
                fenced.restore_file(path)
    assert path.read_text() == "new"


@contextlib.contextmanager
def hold_path_in_predecessor(cluster: Path, space: str, path: Path) -> Iterator[None]:
    """Run a worker that has `path` until a warning is logged, and then overwrites it and exits."""
    program = """if True:
        import pathlib, sys, tuplelog
        process, path = tuplelog.open(*sys.argv[1:4]), pathlib.Path(sys.argv[4])
        path.write_text("committed")
        process.checkpoint_file(path, wait=True)
        print(flush=True)
        sys.stdin.read()
        path.write_text("stale")
    """
    command = [sys.executable, "-c", program, str(cluster), space, "worker", str(path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:

        def resume_worker(record: logging.LogRecord) -> bool:
            if "earlier incarnation" in record.getMessage() and worker.stdin:
                worker.stdin.close()
            return True

        assert worker.stdout
        assert worker.stdout.readline()
        logging.getLogger("tuplelog").addFilter(resume_worker)
        try:
            yield
        finally:
            logging.getLogger("tuplelog").removeFilter(resume_worker)


def test_restore_waits_for_a_predecessor_that_has_the_path(
    cluster: Path, space: str, open_process: Opener, tmp_path: Path
) -> None:
    path = tmp_path / "restart.nc"
    with hold_path_in_predecessor(cluster, space, path):
        assert open_process("worker").restore_file(path)
    assert path.read_text() == "committed"


def test_checkpoint_is_refused_only_once_for_a_predecessor_that_has_the_path(
    cluster: Path, space: str, open_process: Opener, tmp_path: Path
) -> None:
    path = tmp_path / "restart.nc"
    with hold_path_in_predecessor(cluster, space, path):
        with pytest.raises(ValueError, match="another handle uses it"):
            open_process("worker").checkpoint_file(path, wait=True)
        successor = open_process("worker")
        assert successor.restored_checkpoint == b"committed"
        path.write_text("new")
        successor.checkpoint_file(path, wait=True)


@pytest.mark.parametrize("stream_count", [1, 2])
def test_wait_for_a_predecessor_outlasts_the_progress_timeout(
    job_cluster: Path, space: str, tmp_path: Path, stream_count: int
) -> None:
    # The first incarnation runs outside its agent, and outlives its worker as on a paused machine.
    # Its last stream has the path, and then stream 0 of the successor needs it.
    program = """if True:
        import json, os, pathlib, sys, time, tuplelog
        os.chdir(sys.argv[1])
        environment, locked = pathlib.Path("environment"), pathlib.Path("locked")
        def open_streams():
            count = int(os.environ["TUPLELOG_STREAM_COUNT"])
            streams = [tuplelog.open(stream=index) for index in range(count)]
            [stream.complete_restore() for stream in streams]
            return streams
        if sys.argv[2] == "predecessor":
            os.environ.update(json.loads(environment.read_text()))
            (streams := open_streams())[-1].restore_file("state")
            locked.write_text("")
            time.sleep(15)
        elif environment.exists():
            environment.write_text(json.dumps(dict(os.environ)))
            locked.read_text()
            environment.unlink()
            sys.exit(1)
        else:
            streams = open_streams()
            assert streams[0].incarnation == 2, "the worker has been restarted again"
            streams[0].restore_file("state")
            [stream.finish() for stream in streams]
    """
    for name in ["environment", "locked"]:
        os.mkfifo(tmp_path / name)
    command = [sys.executable, "-c", program, str(tmp_path)]
    with subprocess.Popen([*command, "predecessor"]) as predecessor:
        try:
            options = ["--progress-timeout=6s", f"--stream-count={stream_count}"]
            run_job(job_cluster, space, *options, "--", *command, "worker")
            assert predecessor.wait() == 0
        finally:
            predecessor.kill()


def test_wait_for_a_predecessor_ends_at_the_deadline(
    cluster: Path, space: str, tmp_path: Path
) -> None:
    path = tmp_path / "restart.nc"
    program = f"tuplelog.open(*sys.argv[1:], deadline=3).restore_file({str(path)!r})"
    with hold_path_in_predecessor(cluster, space, path):
        assert "after the deadline" in run_worker(cluster, space, program)


@pytest.mark.xfail(strict=True, reason="see journal/bugs/paused-worker-keeps-restart-path.md")
def test_restore_completes_while_a_predecessor_has_the_path(
    cluster: Path, space: str, tmp_path: Path
) -> None:
    path = tmp_path / "restart.nc"
    program = f"print(tuplelog.open(*sys.argv[1:], deadline=3).restore_file({str(path)!r}))"
    with hold_path_in_predecessor(cluster, space, path):
        assert "True\n" in run_worker(cluster, space, program)


def test_directory_of_restart_directories_gets_no_hidden_file(
    process: Process, tmp_path: Path
) -> None:
    names = ["1", "2", "3"]
    for name in names:
        (tmp_path / name).mkdir()
        (tmp_path / name / "model").write_text(name)
        process.checkpoint_file(tmp_path / name / "model")
    assert sorted(path.name for path in tmp_path.iterdir()) == names


def write_seeded_cluster_file(cluster: Path) -> Path:
    """Return a copy of the file `cluster` that has seeds instead of a rendezvous directory."""
    entries = (cluster.parent / "rendezvous").glob("[0-9a-f]*")
    seeds = [entry.read_text().split()[1] for entry in entries if not entry.suffix]
    lines = cluster.read_text().splitlines()
    lines = [line for line in lines if not line.startswith(("rendezvous_directory", "seeds"))]
    path = cluster.with_name("seeded.toml")
    path.write_text("\n".join([f"seeds = {seeds}", *lines]))
    return path


@pytest.mark.parametrize(
    ("machine", "has_seeds"),
    [
        ("first", False),
        ("first", True),
        ("second", False),
        pytest.param(
            "second",
            True,
            marks=pytest.mark.xfail(
                strict=True, reason="see journal/bugs/crash-leaves-restart-lock-files.md"
            ),
        ),
    ],
)
def test_recovery_removes_lock_files_and_leaves_the_working_directory_unchanged(
    cluster: Path,
    space: str,
    tmp_path: Path,
    machine: str,
    has_seeds: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    cluster = write_seeded_cluster_file(cluster) if has_seeds else cluster
    for name in ["first", "second", "inputs", "1", "2"]:
        (tmp_path / name).mkdir()
    monkeypatch.chdir(tmp_path / "inputs")
    monkeypatch.setenv("TMPDIR", str(tmp_path / "inputs"))
    for step, name in [("1", "first"), ("2", machine)]:
        path = tmp_path / step / "model"
        path.write_text(step)
        program = f"process.checkpoint_file({str(path)!r}, wait=True); os.kill(os.getpid(), 9)"
        agent_file = str(tmp_path / name / "open")
        assert run_worker(cluster, space, program, TUPLELOG_SHIM_SOCKET=agent_file) == ""
        assert list(Path.cwd().iterdir()) == []
    assert [path.name for path in (tmp_path / "1").iterdir()] == ["model"]


def test_restore_keeps_links_and_permissions(
    process: Process, open_process: Opener, tmp_path: Path
) -> None:
    process.checkpoint(b"state", wait=True)
    link, target = tmp_path / "link", tmp_path / "target"
    link.symlink_to("target")
    with open_process("worker") as successor:
        for mode in [0o600, 0o640]:
            assert successor.restore_file(link)
            assert (link.is_symlink(), target.read_text()) == (True, "state")
            assert stat.S_IMODE(target.stat().st_mode) == mode
            target.chmod(0o640)


def test_private_directory_of_a_killed_worker_is_deleted_by_the_next(
    cluster: Path, space: str, tmp_path: Path
) -> None:
    program = "process.restart_path.write_text('state')\n"
    run_worker(cluster, space, program + "os.kill(os.getpid(), 9)", TMPDIR=str(tmp_path))
    assert len(list(tmp_path.glob("*/restart"))) == 1
    run_worker(cluster, space, program + "process.finish()", TMPDIR=str(tmp_path))
    assert list(tmp_path.iterdir()) == []


def test_file_that_is_open_for_writing_is_refused(process: Process, tmp_path: Path) -> None:
    path = tmp_path / "restart.nc"
    with path.open("wb") as file:
        file.write(b"buffered")
        with pytest.raises(ValueError, match="open for writing"):
            process.checkpoint_file(path)
        writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with writer, pytest.raises(ValueError, match="open for writing"):
        process.checkpoint_file(path)
    with path.open("rb"):
        process.checkpoint_file(path, wait=True)


def test_views_of_one_array_share_their_memory_after_a_restore(
    process: Process, open_process: Opener
) -> None:
    grid = numpy.zeros((4, 4))
    process.checkpoint({"interior": grid[1:-1, 1:-1], "grid": grid, "copy": grid.copy()}, wait=True)
    restored = open_process("worker").restore_variables()
    assert restored is not None
    restored["interior"] += 1
    assert (restored["grid"].sum(), restored["grid"][1, 1], restored["copy"].sum()) == (4, 1, 0)


def test_strided_buffer_is_stored_in_row_major_order(
    process: Process, open_process: Opener
) -> None:
    array = numpy.arange(300_000).reshape(500, 600).T[::2]
    process.checkpoint(array, wait=True)
    assert open_process("worker").restored_checkpoint == array.tobytes()


@pytest.mark.parametrize(
    "call",
    [
        "start_exchange([('halo', array[: 3 << 30], array[: 3 << 30])], [])",
        "start_exchange([('halo', array[::-1])], [])",
        "checkpoint({'u': array[: 3 << 30], 'v': array[3 << 30 :]})",
        "checkpoint({'u': array[::-1]})",
    ],
)
def test_oversize_argument_is_refused_before_it_is_copied(
    cluster: Path, space: str, call: str
) -> None:
    program = f"""if True:
        import resource
        array = numpy.zeros(5 << 30, "u1")
        length = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (length + (512 << 20),) * 2)
        process.{call}
    """
    assert "; the limit is" in run_worker(cluster, space, program)


def test_cooperative_stop_exits_without_finishing(job_cluster: Path, space: str) -> None:
    program = """if True:
        import time, tuplelog
        with tuplelog.open() as process:
            print("restored", process.restore_variables())
            if not process.restored_checkpoint:
                process.put(("started",))
                while not process.is_suspend_requested():
                    time.sleep(0.05)
                process.suspend({"step": 7})
                print("suspend returned")
    """
    run_job(job_cluster, space, "--detach", "--", sys.executable, "-c", program)
    with tuplelog.open(job_cluster, space, "observer") as observer:
        assert observer.take(("started",), timeout=60)
    job = ["--cluster", str(job_cluster), find_job(job_cluster, space)]
    run_command("job", "suspend", *job)
    run_command("job", "resume", *job)
    run_command("job", "attach", *job)
    output = run_command("job", "logs", *job)
    assert "restored {'step': 7}" in output
    assert "suspend returned" not in output


@pytest.mark.parametrize("separator", ["&& echo next stage &&", ";"])
def test_cooperative_stop_keeps_the_next_stage_of_a_script_from_its_put(
    job_cluster: Path, space: str, separator: str
) -> None:
    model = """if True:
        import tuplelog
        with tuplelog.open() as process:
            if not process.restored_checkpoint:
                process.suspend(b"state")
    """
    script = f'"$0" -c "$1" {separator} tuplelog tuple put --external result'
    run_job(job_cluster, space, "--", "sh", "-c", script, sys.executable, model)
    output = run_command("job", "logs", "--cluster", str(job_cluster), find_job(job_cluster, space))
    assert output.count("next stage") == separator.count("next stage")
    with tuplelog.open(job_cluster, space, "observer") as observer:
        assert observer.read_all(("result",)) == [("result",)]


def test_no_call_comes_between_the_copy_of_a_checkpoint_and_its_position(process: Process) -> None:
    class State(dict[str, int]):
        def items(self) -> Any:
            with pytest.raises(RuntimeError, match="already in a call"):
                process.take(("task",))
            return super().items()

    process.put(("task",))
    process.checkpoint(State(task_count=0), wait=True)
    assert process.sequence == 1


@pytest.mark.parametrize(
    "refused_call",
    [
        "process.checkpoint_file('/missing')",
        "process.checkpoint({'': 1})",
        "process.checkpoint({'u': numpy.zeros([1] * 17)})",
        "process.checkpoint({'u': numpy.full(3, 2, 'u1').view(bool)})",
        "process.start_exchange([], []); process.checkpoint({'step': 1})",
    ],
)
def test_refused_checkpoint_leaves_the_previous_one_to_be_flushed(refused_call: str) -> None:
    program = f"""if True:
        import contextlib, time, numpy, tuplelog
        def take_mebibytes(count):
            for _ in range(count):
                process.put(("block", bytes(1 << 20)))
                process.take(("block", bytes))
        with tuplelog.open() as process:
            assert process.incarnation == 1
            take_mebibytes(2)
            process.checkpoint({{"state": bytes(1 << 20)}})
            # Once another agent has the checkpoint, a new one may overwrite it.
            time.sleep(2)
            with contextlib.suppress(ValueError):
                {refused_call}
                raise AssertionError("the checkpoint was accepted")
            with contextlib.suppress(ValueError):
                process.wait_exchange()
            take_mebibytes(9)
    """
    with start_cluster(1, agent_count=3) as cluster:
        run_job(cluster, "space", "--retention-limit", "10MiB", "--", sys.executable, "-c", program)
