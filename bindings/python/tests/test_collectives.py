"""Collectives and the exchange in two phases."""

import contextlib
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pytest
from conftest import Opener, run_command

import tuplelog
from tuplelog import ANY, Group, Process

ANY_MESSAGE = (ANY,) * 19

# Each rank checkpoints at its own steps, and is killed once, after a different call of step 5.
KILLED_WORKER = """
import os, numpy, tuplelog

def run_step(process, step):
    rank, size = process.rank, process.size
    root, values = step % size, [1 / (step + index + 3) for index in range(size)]
    total = 0.0
    for value in values:
        total += value
    yield process.allreduce(values[rank]) == total
    pair = tuplelog.Group(f"pair-{rank // 2}", rank % 2, 2)
    yield process.allreduce(rank + step, "max", pair) == (rank | 1) + step
    yield (process.broadcast(numpy.full(5000, values[rank]), root) == values[root]).all()
    yield process.gather(values[rank], root) == (values if rank == root else None)
    yield process.scatter(values if rank == root else None, root) == values[rank]
    yield process.allgather(values[rank]) == values
    process.start_exchange([("halo", (rank + 1) % size, values[rank])], [("halo", rank, float)])
    yield True
    yield process.wait_exchange() == [("halo", rank, values[rank - 1])]
    process.barrier()

with tuplelog.open() as process:
    for step in range(int(process.restored_checkpoint or b"0"), 8):
        for index, is_correct in enumerate(run_step(process, step)):
            assert is_correct, (step, index)
            if (step, index, process.incarnation) == (5, process.rank, 1):
                os.kill(os.getpid(), 9)
        if step == process.rank % 6:
            process.checkpoint(b"%d" % (step + 1), wait=True)
    print("finished in incarnation", process.incarnation)
"""


def run_group(open_process: Opener, size: int, program: Callable[[Process, Group], None]) -> None:
    def run_member(rank: int) -> None:
        with contextlib.closing(open_process(f"member-{rank}")) as process:
            program(process, Group("test", rank, size))

    with ThreadPoolExecutor(size) as executor:
        list(executor.map(run_member, range(size)))


def test_killed_members_resume_from_different_steps_and_leave_no_tuple(tmp_path: Path) -> None:
    cluster = tmp_path / "client.toml"
    run_command("local", "start", "--dir", tmp_path, "--servers", "1", "--agents", "1")
    try:
        options = ["--cluster", str(cluster), "--space", "test", "-n", "8"]
        output = run_command("run", *options, "--", sys.executable, "-c", KILLED_WORKER)
        assert output.count("finished in incarnation 2") == 8, output
        with tuplelog.open(cluster, "test", "observer") as observer:
            assert observer.read_all(ANY_MESSAGE) == []
    finally:
        run_command("local", "stop", "--dir", tmp_path)


def test_allreduce_through_a_leader_keeps_dtype_and_order(open_process: Opener) -> None:
    def reduce_array(process: Process, group: Group) -> None:
        array = numpy.arange(6, dtype="i2").reshape(2, 3).T
        total = process.allreduce(array * group.rank, "sum", group)
        assert (total.dtype, total.flags.f_contiguous) == (array.dtype, True)
        assert total.tolist() == (array * 153).tolist()

    run_group(open_process, 18, reduce_array)


def test_mismatched_shapes_fail_every_handle(open_process: Opener) -> None:
    def reduce_array(process: Process, group: Group) -> None:
        with pytest.raises(
            tuplelog.CollectiveError, match=r"rank 1 called allreduce\(Float64 \[1\]"
        ):
            process.allreduce(numpy.zeros(group.rank), "sum", group)
        with pytest.raises(tuplelog.CollectiveError):
            process.checkpoint(b"")

    run_group(open_process, 2, reduce_array)


def test_invalid_arguments_make_no_call(process: Process) -> None:
    group = Group("test", 0, 20)
    calls: dict[str, Callable[[], object]] = {
        "no default group": process.barrier,
        "rank must be less than size": lambda: Group("test", 2, 2),
        "root is 20": lambda: process.gather(1, 20, group),
        "root is -1": lambda: process.broadcast(1, -1, group),
        "undefined for bool": lambda: process.allreduce(True, "sum", group),
        "has 1 values": lambda: process.scatter([1], 0, group),
        "the limit is": lambda: process.allreduce(numpy.zeros(9 << 20), "sum", group),
        "call start_exchange first": process.wait_exchange,
    }
    for message, call in calls.items():
        with pytest.raises(ValueError, match=message):
            call()
    assert process.sequence == 0


def test_wildcards_cannot_take_a_message(process: Process, open_process: Opener) -> None:
    process.broadcast("value", 0, Group("test", 0, 2))
    assert len(process.read_all(ANY_MESSAGE)) == 1
    with pytest.raises(ValueError, match="tuples of collectives"):
        process.try_take(ANY_MESSAGE)
    assert process.try_take((str, *[float] * 18)) is None
    with open_process("receiver") as receiver:
        assert receiver.broadcast(None, 0, Group("test", 1, 2)) == "value"


def test_exchange_copies_its_arrays_and_proceeds_without_its_caller(
    process: Process, open_process: Opener
) -> None:
    # The last tuple is in a second step, which is encoded later and needs an upload.
    array = numpy.ones(10_000)
    process.start_exchange([*[("filler",)] * 4096, ("halo", array)], [("reply", int)])
    array[:] = 0
    with open_process("neighbor") as neighbor:
        assert neighbor.take(("halo", ANY))[1].all()
        neighbor.put(("reply", 7))
    assert process.wait_exchange() == [("reply", 7)]


def test_completed_exchange_still_refuses_other_calls(process: Process) -> None:
    process.start_exchange([], [])
    calls: list[Callable[[], object]] = [
        process.finish,
        lambda: process.put(("early",)),
        lambda: process.checkpoint(b""),
        lambda: process.start_exchange([], []),
    ]
    for call in calls:
        with pytest.raises(ValueError, match="call wait_exchange first"):
            call()
    assert process.wait_exchange() == []
