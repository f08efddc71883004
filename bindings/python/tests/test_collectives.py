"""Collectives and the exchange in two phases."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener, find_job, run_command, run_job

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


def test_killed_members_resume_from_different_steps_and_leave_no_tuple(
    job_cluster: Path, space: str
) -> None:
    output = run_job(job_cluster, space, "-n", "8", "--", sys.executable, "-c", KILLED_WORKER)
    assert output.count("finished in incarnation 2") == 8, output
    with tuplelog.open(job_cluster, space, "observer") as observer:
        assert observer.read_all(ANY_MESSAGE) == []


def test_job_gets_no_message_of_a_cancelled_job(job_cluster: Path, space: str) -> None:
    program = """if True:
        import sys, tuplelog
        with tuplelog.open() as process:
            operand = int(sys.argv[1])
            if (operand, process.rank) == (100, 3):
                process.take(("never",))
            group = tuplelog.Group("ocean", process.rank, 4)
            print("sums", [process.allreduce(operand + step, "sum", group) for step in range(3)])
    """
    command = ["-n", "4", "--", sys.executable, "-c", program]
    run_job(job_cluster, space, "--name", "first", "--detach", *command, "100")
    with tuplelog.open(job_cluster, space, "observer") as observer:
        for sender in range(3):
            assert observer.read((ANY, ANY, 3, sender, *ANY_MESSAGE[4:]), timeout=60)
    run_command("job", "cancel", "--cluster", job_cluster, find_job(job_cluster, space))

    output = run_job(job_cluster, space, "--name", "second", *command, "1")

    assert output.count("sums [4, 8, 12]") == 4, output


def test_group_with_a_leading_slash_includes_processes_outside_the_job(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import tuplelog
        with tuplelog.open() as process:
            process.broadcast("value", 0, tuplelog.Group("/coupler", 0, 2))
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program)
    with tuplelog.open(job_cluster, space, "observer") as observer:
        assert observer.broadcast(None, 0, Group("/coupler", 1, 2)) == "value"


@pytest.mark.parametrize(
    "wrong_call",
    ["allreduce(numpy.ones(4))", "allreduce(numpy.ones(9000))", "allreduce(cells, 'max')"],
)
def test_job_with_a_mismatched_collective_resumes_with_a_corrected_program(
    job_cluster: Path, space: str, tmp_path: Path, wrong_call: str
) -> None:
    program = """if True:
        import os, numpy, tuplelog
        with tuplelog.open() as process:
            cells = numpy.ones(3)
            for step in range(3):
                cells = process.{} if (step, process.rank) == (1, 2) else process.allreduce(cells)
            # The next incarnation must skip the failed attempt too.
            if process.record(os.getpid()) == os.getpid():
                os.kill(os.getpid(), 9)
            print("cells", cells.tolist())
    """
    path = tmp_path / "model.py"
    path.write_text(program.format(wrong_call))
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_job(job_cluster, space, "-n", "3", "--", sys.executable, path)
    assert "CollectiveError" in failure.value.stdout
    path.write_text(program.format("allreduce(cells)"))

    job = find_job(job_cluster, space)
    run_command("job", "resume", "--cluster", job_cluster, job)
    output = run_command("job", "attach", "--cluster", job_cluster, job)

    assert output.count("cells [27.0, 27.0, 27.0]") == 3, output


def test_overflow_outside_a_job_is_attempted_again_by_the_next_open(open_process: Opener) -> None:
    def overflow_sum(process: Process, group: Group) -> None:
        with pytest.raises(tuplelog.CollectiveError, match="overflows"):
            process.allreduce(numpy.array([100], "i1"), "sum", group)

    def widen_sum(process: Process, group: Group) -> None:
        assert process.allreduce(numpy.array([100], "i2"), "sum", group).tolist() == [1800]

    for program in [overflow_sum, overflow_sum, widen_sum, widen_sum]:
        run_group(open_process, 18, program)


def test_corrected_receiver_gets_the_message_of_a_completed_call(
    process: Process, open_process: Opener
) -> None:
    process.broadcast("value", 0, Group("test", 0, 2))
    with pytest.raises(tuplelog.CollectiveError, match="cannot be aborted"):
        open_process("receiver").scatter(None, 0, Group("test", 1, 3))
    with open_process("receiver") as receiver:
        assert receiver.broadcast(None, 0, Group("test", 1, 2)) == "value"


def test_operands_of_different_types_and_orders_are_combined(open_process: Opener) -> None:
    def reduce_operands(process: Process, group: Group) -> None:
        cells = [0.25, 0.5][: group.rank]
        assert process.allreduce(sum(cells), "sum", group) == 1.0
        grid = numpy.arange(12_000, dtype="f4").reshape(3, 4000)
        operands: list[Any] = [0, grid, numpy.asfortranarray(grid)]
        total = process.allreduce(operands[group.rank], "sum", group)
        assert (total.dtype, total.tolist()) == (grid.dtype, (2 * grid).tolist())

    run_group(open_process, 3, reduce_operands)


def test_alltoall_reduce_and_located_extrema(open_process: Opener) -> None:
    def run_collectives(process: Process, group: Group) -> None:
        rank = group.rank
        received = process.alltoall([10 * rank + recipient for recipient in range(3)], group)
        assert received == [rank, 10 + rank, 20 + rank]
        assert process.reduce(rank + 1, "product", 1, group) == (6 if rank == 1 else None)
        assert process.minloc([2.5, 1.5, 1.5][rank], group) == (1.5, 1)
        values, ranks = process.maxloc(numpy.array([rank, -rank]), group)
        assert (values.tolist(), ranks.tolist()) == ([2, 0], [2, 0])

    run_group(open_process, 3, run_collectives)


def test_sequence_does_not_tell_whether_an_exchange_has_completed(
    process: Process, open_process: Opener
) -> None:
    process.put(("first",))
    process.start_exchange([("halo", 1)], [("halo", int)])
    assert process.wait_exchange() == [("halo", 1)]
    process.put(("last",))
    # A replay completes the exchange at once.
    with contextlib.closing(open_process("worker")) as successor:
        successor.put(("first",))
        successor.start_exchange([("halo", 1)], [("halo", int)])
        time.sleep(0.2)
        assert successor.sequence == 1
        successor.wait_exchange()
        assert successor.sequence == 2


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
