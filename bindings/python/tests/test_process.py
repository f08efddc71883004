"""Calls, recovery, and the errors of a handle."""

import random
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import Opener, run_command, run_job

import tuplelog
from tuplelog import ANY, Process

EXAMPLE = Path(__file__).parent.parent / "examples" / "ring.py"


def run_every_call(process: Process) -> list[object]:
    process.put(("lock", "free"))
    process.put_many([("task", index, b"input") for index in range(9)])
    process.spawn("child", [Path("true")])
    return [
        process.read(("lock", str)),
        process.try_read(("lock", ANY)),
        process.take(("lock", str), timeout=float("inf")),
        process.try_take(("lock", str)),
        process.take(("lock", str), timeout=0.01),
        process.read(("lock", str), 0),
        process.take_each([("task", 1, bytes), ("task", 0, bytes)]),
        len(process.read_all(("task", int, bytes))),
        len(process.read_all(("task", int, bytes), max_count=2)),
        process.take_many(("task", 2, bytes), 5),
        process.take(("task", int, bytes)),
        process.record(random.random()),
        process.put_and_take_each([("halo", 0, "row")], [("halo", 0, str)]),
    ]


def test_every_call_gives_the_same_result_when_replayed(open_process: Opener) -> None:
    results = run_every_call(open_process("worker"))
    lock = ("lock", "free")
    tasks = [("task", index, b"input") for index in range(3)]
    assert results[:10] == [lock] * 3 + [None] * 3 + [[tasks[1], tasks[0]], 7, 2, [tasks[2]]]
    assert results[-1] == [("halo", 0, "row")]
    with open_process("worker") as process:
        assert (process.incarnation, process.is_replaying) == (2, True)
        assert run_every_call(process) == results


def test_checkpoint_is_a_copy_of_a_mutable_buffer(open_process: Opener) -> None:
    process = open_process("worker")
    assert process.restored_checkpoint is None
    assert not process.is_checkpoint_due()
    state = bytearray(b"a" * 1_000_000)
    process.checkpoint(state)
    state[:] = b"b"
    process.checkpoint(state, wait=True)
    assert open_process("worker").restored_checkpoint == b"b"


def test_leaving_with_normally_finishes_the_process(open_process: Opener) -> None:
    with open_process("worker") as process:
        pass
    process.finish()
    with pytest.raises(tuplelog.AlreadyFinishedError):
        process.put(("late",))
    with pytest.raises(tuplelog.AlreadyFinishedError, match="worker"):
        open_process("worker")


def test_exception_closes_the_handle_without_finishing(open_process: Opener) -> None:
    with pytest.raises(KeyError), open_process("worker") as process:
        raise KeyError
    with pytest.raises(tuplelog.Error, match="closed"):
        process.put(("late",))
    assert open_process("worker").incarnation == 2


def test_older_incarnation_is_fenced(process: Process, open_process: Opener) -> None:
    open_process("worker")
    for _ in range(2):
        with pytest.raises(tuplelog.FencedError):
            process.put(("zombie",))


def test_changed_replay_diverges(process: Process, open_process: Opener) -> None:
    process.put(("result", 1))
    with pytest.raises(tuplelog.DivergenceError, match="calls 1 to 1"):
        open_process("worker").put(("result", 2))
    with pytest.raises(tuplelog.DivergenceError, match="finished"), open_process("worker"):
        pass


def test_retention_limit_has_its_own_error(cluster: Path, space: str) -> None:
    run_command("space", "create", space, "--retention-limit", "1000", "--cluster", cluster)
    process = tuplelog.open(cluster, space, "worker")
    process.record(bytes(2000))
    assert process.is_checkpoint_due()
    with pytest.raises(tuplelog.RetentionLimitError):
        process.record(0)


def test_arguments_default_to_the_environment(
    cluster: Path, space: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("TUPLELOG_PROCESS", raising=False)
    variables = {"CLUSTER": str(cluster), "SPACE": space, "RANK": "7", "SIZE": "8"}
    for name, value in variables.items():
        monkeypatch.setenv(f"TUPLELOG_{name}", value)
    with pytest.raises(tuplelog.ConfigurationError, match="TUPLELOG_PROCESS"):
        tuplelog.open()
    monkeypatch.setenv("TUPLELOG_PROCESS", "worker-7")
    process = tuplelog.open()
    assert (process.space, process.name, process.rank, process.size) == (space, "worker-7", 7, 8)
    monkeypatch.setenv("TUPLELOG_READ_ONLY_REPLAY", "1")
    with pytest.raises(tuplelog.ReplayCompleteError):
        tuplelog.open().put(("new",))


@pytest.mark.parametrize(
    ("calls", "expected_code", "expected_message"),
    [
        ("process.put((1,)); process.put((2,))", 0, "repeated every logged call"),
        ("with contextlib.suppress(tuplelog.Error): process.put((9,))", 1, "diverged"),
        ("pass", 1, "before the end of the log"),
    ],
)
def test_replay_command_succeeds_only_at_the_end_of_the_log(
    cluster: Path, process: Process, calls: str, expected_code: int, expected_message: str
) -> None:
    process.put((1,))
    program = f"import contextlib, tuplelog\nprocess = tuplelog.open()\n{calls}"
    command = ["tuplelog", "process", "replay", "worker", "--space", process.space]
    command += ["--cluster", str(cluster), "--", sys.executable, "-c", program]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    assert result.returncode == expected_code
    assert expected_message in result.stderr
    assert "Traceback" not in result.stderr


def test_program_without_arrays_does_not_import_numpy(cluster: Path, space: str) -> None:
    program = """
import sys, tuplelog
with tuplelog.open(*sys.argv[1:]) as process:
    process.put(("task", 1, b""))
    process.take(("task", int, tuplelog.ANY))
    process.checkpoint(b"")
assert "numpy" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", program, cluster, space, "worker"], check=True)


def test_example_survives_its_killed_worker(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("TUPLELOG_CLUSTER", raising=False)
    output = run_command("run", "-n", "4", "--", sys.executable, EXAMPLE)
    assert sorted(output.splitlines()) == [
        f"[worker-{rank}] total 4950, incarnation {2 if rank == 0 else 1}" for rank in range(4)
    ]


def test_exception_in_a_thread_restarts_its_worker(job_cluster: Path, space: str) -> None:
    program = """
import threading, tuplelog
def compute():
    with tuplelog.open(stream=1) as handle:
        assert handle.incarnation > 1
        handle.complete_restore()
        print("computed")
with tuplelog.open(stream=0) as process:
    process.complete_restore()
    thread = threading.Thread(target=compute)
    thread.start()
    thread.join()
"""
    assert "computed" in run_job(
        job_cluster, space, "--stream-count=2", "--", sys.executable, "-c", program
    )


@pytest.mark.parametrize("start", ['exec "$@"', '"$@"; exit $?'])
def test_worker_without_its_assignment_is_refused_before_the_open(
    job_cluster: Path, cluster: Path, space: str, start: str
) -> None:
    program = """if True:
        import sys, tuplelog
        own_cluster, other_cluster, space = sys.argv[1:]
        tuplelog.open(own_cluster, space, "other").finish()
        tuplelog.open(other_cluster, space, "worker-0").finish()
        try:
            tuplelog.open(own_cluster, space, "worker-0")
        except tuplelog.Error as error:
            print(error)
    """
    wrapper = ["sh", "-c", start, "wrapper", "env", "-u", "TUPLELOG_ASSIGNMENT"]
    command = [sys.executable, "-c", program, str(job_cluster), str(cluster), space]
    assert "every TUPLELOG_* variable" in run_job(
        job_cluster, space, "--stream-count=0", "--", *wrapper, *command
    )
