"""The documented limits and errors of the calls and commands."""

import math
import mmap
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import Any

import numpy

import tuplelog
from testbed.processes import kill_processes, pause_processes
from testbed.space import MIB, Space, expect_error
from testbed.waiting import poll_until

STALL_LIMIT_SECONDS = 3.0


def test_matching(space: Space) -> None:
    """Types, floats and arrays match as documented."""
    with space.open() as process:
        process.put(("number", 1))
        assert process.try_read(("number", 1.0)) is None
        assert process.try_read(("number", True)) is None
        process.put_many([("zero", 0.0), ("nan", math.nan)])
        assert process.try_read(("zero", -0.0))
        assert process.try_read(("nan", -math.nan))
        for size in (6, 60_000):
            array = numpy.arange(size, dtype="i4").reshape(2, -1)
            process.put(("array", size, array))
            assert process.try_read(("array", size, array))
            for other in (array.view("u4"), array.reshape(3, -1), numpy.asfortranarray(array)):
                assert process.try_read(("array", size, other)) is None
        text = "x" * 100_000
        process.put_many([("text", text + "a", 1), ("equal", 1), ("equal", 1)])
        assert process.try_read(("text", text + "b", int)) is None
        assert process.try_read(("text", text + "a", int))
        assert len(process.read_all(("equal", int))) == 2
        for owner in range(20):
            process.put(("lock", owner))
        assert [process.take(("lock", int))[1] for _ in range(20)] == list(range(20))


def test_limits(space: Space) -> None:
    """Each limit holds; an invalid argument has no effect."""
    oversized_checkpoint = mmap.mmap(-1, 4096 * MIB + 1, prot=mmap.PROT_READ)
    with space.open() as process:
        invalid_calls: list[Callable[[], object]] = [
            lambda: process.put(()),
            lambda: process.put((0,) * 65),
            lambda: process.put((bytes(4096 * MIB + 1),)),
            lambda: process.put((bytes(2048 * MIB), bytes(2048 * MIB), b"x")),
            lambda: process.put((bytes(4096 * MIB), "x" * 129)),
            lambda: process.put((2**63,)),
            lambda: process.put((numpy.zeros((1,) * 17),)),
            lambda: process.put_many([("batch", 1), ()]),
            lambda: process.record(bytes(MIB + 1)),
            lambda: process.spawn("child", ["x" * (64 * 1024 + 1)]),
            lambda: process.checkpoint(memoryview(oversized_checkpoint)),
            lambda: space.open("n" * 129),
            lambda: space.open("line\nbreak"),
        ]
        for index, call in enumerate(invalid_calls):
            with expect_error(ValueError, f"invalid call {index}"):
                call()
        unsupported: Any = {}
        with expect_error(TypeError):
            process.put(("dictionary", unsupported))
        assert process.sequence == 0
        assert process.try_read(("batch", int)) is None
        large = os.urandom(64 * MIB + 1)
        valid_tuples: list[tuple[Any, ...]] = [(0,) * 64, (large, "x" * 128, -(2**63), 2**63 - 1)]
        for fields in valid_tuples:
            process.put(fields)
            assert process.try_take((tuplelog.ANY,) * len(fields)) == fields
        assert process.record(bytes(MIB - 16)) == bytes(MIB - 16)
    space.open("n" * 128).finish()


def test_finished_name(space: Space) -> None:
    """A finished name cannot be opened; its tuples stay."""
    with space.open() as process:
        process.put(("kept", 1))
    with expect_error(tuplelog.AlreadyFinishedError):
        space.open()
    assert space.read_all(("kept", int)) == [("kept", 1)]


def test_divergence(space: Space) -> None:
    """A divergence is reported and changes nothing."""

    def run_program(process: tuplelog.Process, values: list[int]) -> None:
        for value in values:
            process.put(("value", value, 0))
            if process.is_replaying:
                process.checkpoint(b"diverged", wait=True)
        process.finish()

    process = space.open()
    for value in (1, 2, 3):
        process.put(("value", value, 0))
    process.close()
    for values in ([9, 2, 3, 4], [1, 2, 9, 4], [1, 2]):
        with expect_error(tuplelog.DivergenceError):
            run_program(space.open(), values)
    process = space.open()
    assert process.restored_checkpoint is None
    run_program(process, [1, 2, 3, 4])
    assert space.read_all(("value", int, int)) == [("value", value, 0) for value in (1, 2, 3, 4)]


def test_fencing(space: Space) -> None:
    """Every call of a replaced incarnation is fenced."""
    calls: list[Callable[[tuplelog.Process], object]] = [
        lambda old: old.put(("stale", 1)),
        lambda old: old.put(("stale", bytes(MIB))),
        lambda old: old.take(("bait", int), timeout=5),
        lambda old: old.try_read((str, str, str)),
        lambda old: old.record(1),
        lambda old: old.checkpoint(b"stale", wait=True),
        lambda old: old.finish(),
    ]
    old = space.open()
    old.put(("bait", 1))
    old.checkpoint(b"current", wait=True)
    for call in calls:
        new = space.open()
        assert new.restored_checkpoint == b"current"
        for _ in range(2):
            with expect_error(tuplelog.FencedError):
                call(old)
        old = new
    old.finish()
    assert space.read_all((str, tuplelog.ANY)) == [("bait", 1)]


def test_minority(space: Space) -> None:
    """A deadline fails the handle; the next open completes the call."""
    process, reader = space.open(deadline=3), space.open("reader", deadline=3)
    process.put(("value", 1))
    with pause_processes([node.pid for node in space.cluster.get_nodes("server")[:2]]):
        start_time = time.monotonic()
        with expect_error(tuplelog.UnavailableError):
            process.put(("value", 2))
        assert 2.9 < time.monotonic() - start_time < 10
        with expect_error(tuplelog.UnavailableError):
            reader.read(("value", 1), timeout=0.1)
        with expect_error(tuplelog.UnavailableError):
            space.open("late", deadline=3)
        assert not space.cluster.get_status()["serving"]
    space.cluster.wait_until_healthy()
    with expect_error(tuplelog.UnavailableError):
        process.put(("value", 3))
    with space.open() as process:
        process.put(("value", 1))
        process.put(("value", 2))
    assert space.read_all(("value", int)) == [("value", 1), ("value", 2)]


def test_deadline(space: Space) -> None:
    """A deadline does not cover the wait for a tuple."""
    with space.open(deadline=3) as process:
        assert process.take(("absent", 1, int), timeout=4) is None
        assert process.take((str, int), timeout=4) is None


def test_retention_limit(space: Space) -> None:
    """The retention limit stops a process and loses nothing."""
    space.cluster.run_checked("space", "create", space.name, "--retention-limit", "1MiB")
    with space.open("producer") as producer:
        producer.put_many([("block", 0, index, bytes(100_000)) for index in range(20)])
    process, taken_count = space.open(), 0
    with expect_error(tuplelog.RetentionLimitError):
        while process.try_take(("block", 0, int, bytes)):
            taken_count += 1
    assert taken_count == MIB // 100_000 + 1, taken_count
    space.cluster.run_checked("space", "set-limits", space.name, "--retention-limit", "8MiB")
    with space.open() as process:
        results = [process.try_take(("block", 0, int, bytes)) for _ in range(20)]
    assert sorted(fields[2] for fields in results if fields) == list(range(20))


def test_fork(space: Space) -> None:
    """A forked child gets ForkedError and may open a process."""
    with space.open() as process:
        if (pid := os.fork()) == 0:
            exit_code = 1
            try:
                with expect_error(tuplelog.ForkedError):
                    process.put(("from", "inherited handle"))
                with space.open("child") as child:
                    child.put(("from", "child"))
                exit_code = 0
            finally:
                os._exit(exit_code)
        assert os.waitpid(pid, 0)[1] == 0
        process.put(("from", "parent"))
    assert space.read_all(("from", str)) == [("from", "child"), ("from", "parent")]


def test_trimming(space: Space) -> None:
    """A checkpoint trims the log; a shard has one row per process."""

    def is_trimmed() -> bool:
        status = space.cluster.get_status()
        return bool(status["determinant_count"] == status["retained_bytes"] == 0)

    assert poll_until(is_trimmed, 20), "deleted spaces still have a log"
    with space.open() as process:
        for index in range(200):
            process.put(("item", index, bytes(1000)))
            process.take(("item", index, bytes))
        status = space.cluster.get_status()
        assert status["determinant_count"] == 200, status["determinant_count"]
        assert status["session_count"] <= len(status["shards"]), status["session_count"]
        process.checkpoint(b"state", wait=True)
        assert poll_until(is_trimmed, 20), "the checkpoint did not trim the log"


def test_checkpoint_storm(space: Space) -> None:
    """Simultaneous checkpoints do not stall traffic."""
    processes, data = [space.open(f"writer-{index}") for index in range(12)], os.urandom(6 * MIB)
    with space.open() as ticker, ThreadPoolExecutor(len(processes)) as executor:
        times = [time.monotonic()]
        uploads = [executor.submit(process.checkpoint, data, wait=True) for process in processes]
        while not all(upload.done() for upload in uploads):
            ticker.put(("tick", len(times), 0))
            times.append(time.monotonic())
    for upload in uploads:
        upload.result()
    longest = max(later - earlier for earlier, later in pairwise(times))
    assert longest < STALL_LIMIT_SECONDS, f"a put took {longest:.1f} s"
    assert len(times) > len(processes), f"only {len(times) - 1} puts completed"
    assert space.open("writer-0").restored_checkpoint == data


def test_read_only_replay(space: Space) -> None:
    """process replay changes nothing and does not fence."""
    program = "import tuplelog; p = tuplelog.open(); p.put(('value', {})); p.put(('value', 2))"
    with space.open() as process:
        process.put(("value", 1))
        for value, expected in ((1, "repeated every logged call"), (9, "DivergenceError")):
            arguments = ["process", "replay", "--space", space.name, "main", "--", sys.executable]
            result = space.cluster.run(*arguments, "-c", program.format(value))
            assert expected in result.stderr, result
        assert process.read_all(("value", int)) == [("value", 1)]


def test_authentication(space: Space) -> None:
    """Another cluster's credential is refused."""
    directory = space.cluster.directory
    space.cluster.run_checked("init", "--dir", str(directory / "other"), "--servers", "3")
    text = space.cluster.client_file.read_text().replace("client.pem", "other/client.pem")
    (directory / "foreign.toml").write_text(text)
    with expect_error(tuplelog.AuthenticationError):
        tuplelog.open(cluster=directory / "foreign.toml", space="any", name="any", deadline=10)
    with expect_error(tuplelog.ConfigurationError):
        tuplelog.open(cluster=directory / "absent.toml", space="any", name="any")


def test_failing_job(space: Space) -> None:
    """A failing job stops, with the documented exit status."""
    result = space.cluster.run("run", "--space", space.name, "--", "sh", "-c", "echo bad; exit 7")
    assert result.returncode == 1, result
    assert result.stdout.count("[worker-0] bad") == 5, result
    assert space.cluster.run("run", "--space", space.name, "--", "true").returncode == 1
    result = space.cluster.run("tuple", "take", "--space", space.name, "--timeout", "0", "absent")
    assert result.returncode == 3, result


def test_full_disks(space: Space) -> None:
    """Fills the quota, kills every server while it is full, and drains it."""

    def put_block(process: tuplelog.Process, index: int) -> None:
        process.put(("block", index, numpy.random.default_rng(index).bytes(MIB)))

    space.cluster.run_checked("space", "create", space.name, "--retention-limit", "32MiB")
    producer, block_count = space.open("producer", deadline=5), 0
    with expect_error(tuplelog.UnavailableError):
        while block_count < 1000:
            put_block(producer, block_count)
            block_count += 1
    assert block_count > 64, f"only {block_count} MiB fit"
    kill_processes(node.pid for node in space.cluster.get_nodes("server"))
    space.cluster.start()
    with space.open() as consumer:
        for index in range(block_count):
            expected = ("block", index, numpy.random.default_rng(index).bytes(MIB))
            assert consumer.try_take(("block", index, bytes)) == expected, f"block {index} differs"
            if consumer.is_checkpoint_due():
                consumer.checkpoint(bytes(100_000), wait=True)
    with space.open("producer") as producer:
        for index in range(block_count + 2):
            put_block(producer, index)
    indexes = [fields[1] for fields in space.read_all(("block", int, bytes))]
    assert indexes == [block_count, block_count + 1], indexes
