"""Exits without `finish`, stopped processes, worker output, and inputs that could be misread."""

import ctypes
import json
import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

import numpy

import tuplelog
from testbed.processes import kill_processes, pause_processes
from testbed.space import Space, expect_error, fork_client

RESUMING_PROGRAM = """
import os, signal, sys, tuplelog
process = tuplelog.open()
if process.restored_checkpoint is None:
    process.put(("before", process.rank))
    print("line before the checkpoint")
    print("error before the checkpoint", file=sys.stderr)
    print("partial line", end="")
    process.checkpoint(b"state", wait=True)
    exec(sys.argv[1 + process.rank])
process.put(("after", process.rank))
process.finish()
"""
EXITS_WITHOUT_FINISH = [
    "os.kill(os.getpid(), 9)",
    "os._exit(0)",
    "process.close(); sys.exit(0)",
    "with process: sys.exit(0)",
    "signal.signal(15, lambda *_: sys.exit(0)); os.kill(os.getpid(), 15); signal.pause()",
    "os.execvp('true', ['true'])",
]
BLOCKING_PROGRAM = """
import signal, tuplelog
signal.signal(signal.SIGTERM, signal.SIG_IGN)
process = tuplelog.open()
template = ("bait", process.rank, int)
[
    lambda: process.take(template),
    lambda: process.take(template, timeout=1000),
    lambda: process.take_many(template, 5),
    lambda: process.take_each([template, template]),
    lambda: process.put_and_take_each([("other",)], [template]),
    lambda: process.take(("bait", int, int)),
][process.rank]()
"""
BLOCKED_PROCESS_COUNT, KEYED_WAITER_COUNT = 6, 6


def test_exit_without_finish(space: Space) -> None:
    """Exit code 0 without finish restarts the worker."""
    count = len(EXITS_WITHOUT_FINISH)
    command = [sys.executable, "-c", RESUMING_PROGRAM, *EXITS_WITHOUT_FINISH]
    result = space.run_job("-n", str(count), "--", "sh", "-c", '"$@" | cat', "sh", *command)
    assert result.returncode == 0, result
    expected = [(tag, rank) for tag in ("after", "before") for rank in range(count)]
    assert space.read_all((str, int)) == expected


def test_restart_without_open(space: Space) -> None:
    """Only the first start opens the process, as under a wrapper that skips a repeated run."""
    script = 'test -e "$0" || { touch "$0"; "$@"; }; exit 0'
    marker = str(space.cluster.directory / "has-started")
    command = [sys.executable, "-c", RESUMING_PROGRAM, "os._exit(0)"]
    result = space.run_job("--", "sh", "-c", script, marker, *command)
    assert result.returncode == 1, result
    assert "finish" in result.stderr, result
    cluster_file = space.cluster.client_file
    process = tuplelog.open(cluster=cluster_file, space=space.name, name="worker-0", read_only=True)
    assert process.restored_checkpoint == b"state"


def test_output(space: Space) -> None:
    """Output survives SIGKILL, and belongs to one job."""
    options = ["--output-dir", str(space.cluster.directory / "shared-output"), "--"]
    first = space.run_job(*options, sys.executable, "-c", RESUMING_PROGRAM, *EXITS_WITHOUT_FINISH)
    for text in ("line before the checkpoint", "error before the checkpoint", "partial line"):
        assert first.stdout.count(text) == 1, first
    space.cluster.run_checked("space", "delete", space.name)
    second = space.run_job("--stream-count", "0", *options, "echo", "second")
    assert second.stdout == "[worker-0] second\n", second
    assert space.cluster.run_checked("job", "logs", space.name) == second.stdout


def test_stopped_takers(space: Space) -> None:
    """The agent is paused, so the workers outlive the command with their connections open."""
    cluster, count = space.cluster, BLOCKED_PROCESS_COUNT
    for command in (
        ["job", "cancel", space.name],
        ["job", "suspend", space.name, "--timeout", "1s"],
        ["space", "delete", space.name, "--force"],
    ):
        space.run_job("--detach", "-n", str(count), "--", sys.executable, "-c", BLOCKING_PROGRAM)
        space.wait_for_counter("waiter_count", KEYED_WAITER_COUNT)
        expected = [("bait", rank, 0) for rank in range(count)]
        with pause_processes([node.pid for node in cluster.get_nodes("agent")]):
            cluster.run_checked(*command)
            with space.open() as producer:
                producer.put_many(expected)
            # The workers send their calls again to the new leaders.
            kill_processes(node.pid for node in cluster.get_nodes("server"))
            cluster.start()
            time.sleep(2)
            assert space.read_all(("bait", int, int)) == expected, command
        cluster.run_checked("space", "delete", space.name, "--force")


def test_finished_taker(space: Space) -> None:
    with fork_client(lambda: space.open("taker").take(("bait", 0, int))), space.open() as producer:
        space.wait_for_counter("waiter_count", 1)
        space.cluster.run_checked("process", "finish", "--space", space.name, "taker")
        producer.put(("bait", 0, 0))
        assert producer.try_read(("bait", 0, int))


def test_interrupted_take(space: Space) -> None:
    """An interrupted take is withdrawn."""

    def raise_interrupt(*_: object) -> None:
        raise InterruptedError

    signal.signal(signal.SIGALRM, raise_interrupt)
    with space.open("producer") as producer:
        for index in range(10):
            taker = space.open(f"taker-{index}")
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            with expect_error(InterruptedError):
                taker.take(("bait", int if index % 2 else 0, index))
            taker.close()
            producer.put(("bait", 0, index))
    assert len(space.read_all(("bait", int, int))) == 10


def test_values_with_references(space: Space) -> None:
    """A value that is not in its bytes is refused."""

    class Node(ctypes.Structure):
        _fields_ = (("value", ctypes.c_int), ("next", ctypes.c_void_p))

    class PackedNode(ctypes.Structure):
        _pack_ = 1
        _fields_ = (("flag", ctypes.c_char), ("name", ctypes.c_char_p))

    class Variant(ctypes.Union):
        _fields_ = (("value", ctypes.c_int), ("name", ctypes.c_char_p))

    objects = numpy.array([1, 2**100])
    values: list[Any] = [
        objects,
        objects[::-1],
        memoryview(objects.data),
        numpy.ma.array(objects, mask=[True, False]),
        numpy.ma.masked,
        numpy.zeros(2, [("step", "i8"), ("inner", [("name", "O")])]),
        numpy.zeros(2, [("step", "i8"), ("name", "O")])[0],
        numpy.zeros(2, [("step", "i8"), ("name", "O")]).view(numpy.recarray),
        ctypes.pointer(ctypes.c_int(1)),
        ctypes.py_object([]),
        (ctypes.c_char_p * 2)(b"a", b"b"),
        (ctypes.c_wchar_p * 2)("a", "b"),
        Node(),
        (PackedNode * 2)(),
        memoryview(PackedNode()),
        Variant(),
    ]
    process = space.open()
    process.checkpoint(b"state", wait=True)
    for value in values:
        with expect_error(TypeError, f"the checkpoint {value!r}"):
            process.checkpoint(value, wait=True)
        with expect_error(TypeError, f"the field {value!r}"):
            process.put(("value", value))
        with expect_error(TypeError, f"the record {value!r}"):
            process.record(value)
    assert space.open().restored_checkpoint == b"state"


def test_ambiguous_job(space: Space) -> None:
    """An ambiguous job argument is an error."""

    def list_running_jobs() -> dict[str, int]:
        jobs = json.loads(space.cluster.run_checked("job", "list", "--json"))
        return {job["space"]: job["id"] for job in jobs if job["state"].lower() == "running"}

    space.run_job("--detach", "--", "sleep", "1000")
    name = str(list_running_jobs()[space.name])
    Space(space.cluster, name).run_job("--detach", "--", "sleep", "1000")
    for command in ("cancel", "suspend", "resume"):
        assert space.cluster.run("job", command, name).returncode != 0, command
    space.cluster.run_checked("job", "cancel", name, "--by", "space")
    assert list(list_running_jobs()) == [space.name]
    # These names also parse as the id.
    for spelling in (f"0{name}", f"+{name}"):
        Space(space.cluster, spelling).run_job("--detach", "--", "sleep", "1000")
        space.cluster.run("job", "cancel", spelling)
        assert space.name in list_running_jobs(), spelling
        space.cluster.run_checked("space", "delete", spelling, "--force")


def test_job_inputs(space: Space) -> None:
    """A job file is read as meant; a read creates no space."""
    cluster = space.cluster
    home, path = cluster.directory / "home", cluster.directory / "job.toml"

    def run_job_file(budget: str, command: str, *options: str) -> int:
        lines = [f"\ufeffreplay_budget = {budget}", 'output_directory = "~/logs"', "[[group]]"]
        path.write_text("\r\n".join([*lines, f'command = ["{command}"]']))
        return space.run_job(*options, str(path)).returncode

    home.mkdir()
    os.environ["HOME"] = str(home)
    for budget in ('"2M"', '"1h 2M"', "-1", "nan", "inf", '""'):
        assert run_job_file(budget, "true") != 0, budget
    for command in (["read", "--timeout", "0"], ["take", "--timeout", "0"], ["list"]):
        assert cluster.run("tuple", *command, "--space", space.name, "any").returncode == 1
    cluster.run("process", "replay", "--space", space.name, "absent", "--", "true")
    assert space.name not in cluster.run_checked("space", "list")
    assert run_job_file("30", "false") == 1
    assert list(home.glob("logs/*.log"))
    assert not any(Path(parent, "~").exists() for parent in (".", cluster.directory))
    history = sorted(home.rglob("*.log"))
    assert run_job_file("30", "true", "--resume") == 1
    assert sorted(home.rglob("*.log")) == history, "the old command ran"
