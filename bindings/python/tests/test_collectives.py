"""Collectives and the exchange in two phases."""

import contextlib
import itertools
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener, find_job, run_command, run_job

import tuplelog
from testbed.waiting import wait_until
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
    # Two ranks each reduce a slice of it.
    assert (process.allreduce(numpy.full(70_000, values[rank])) == total).all()
    yield process.allreduce(values[rank]) == total
    pair = tuplelog.Group("pair", [rank & ~1, rank | 1])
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

# The arguments are the size of the group, and a step in which rank 2 makes another call.
RESUMED_WORKER = """
import os, numpy, tuplelog

with tuplelog.open() as process:
    group = tuplelog.Group("ocean", [f"worker-{{rank}}" for rank in range({})])
    cells = numpy.ones(3)
    for step in range(3):
        is_wrong = (step, process.rank) == ({}, 2)
        cells = process.{} if is_wrong else process.allreduce(cells, "sum", group)
    # The next incarnation must skip the failed attempt too.
    if process.record(os.getpid()) == os.getpid():
        os.kill(os.getpid(), 9)
    print("cells", cells.tolist())
"""


def create_group(size: int) -> Group:
    return Group("test", [f"member-{rank}" for rank in range(size)])


def run_group(open_process: Opener, size: int, program: Callable[[Process, Group], None]) -> None:
    def run_member(rank: int) -> None:
        with contextlib.closing(open_process(f"member-{rank}")) as process:
            program(process, create_group(size))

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
            group = tuplelog.Group("ocean", range(4))
            process.barrier(group)
            if (operand, process.rank) == (100, 3):
                process.put(("stopped",))
                process.take(("never",))
            print("sums", [process.allreduce(operand + step, "sum", group) for step in range(3)])
    """
    command = ["-n", "4", "--", sys.executable, "-c", program]
    run_job(job_cluster, space, "--name", "first", "--detach", *command, "100")
    with tuplelog.open(job_cluster, space, "observer") as observer:
        assert observer.read(("stopped",), timeout=60)
        for sender in range(3):
            assert observer.read((ANY, ANY, 3, sender, *ANY_MESSAGE[4:]), timeout=60)
    run_command("job", "cancel", "--cluster", job_cluster, find_job(job_cluster, space))

    output = run_job(job_cluster, space, "--name", "second", *command, "1")

    assert output.count("sums [4, 8, 12]") == 4, output


@pytest.mark.parametrize("completed_count", [0, 1])
def test_launch_without_a_job_gets_no_message_of_a_killed_launch(
    cluster: Path, space: str, completed_count: int
) -> None:
    program = """if True:
        import signal, sys, tuplelog
        cluster, space, launch, rank, operand, call_count = sys.argv[1:]
        with tuplelog.open(cluster, space, f"{launch}-{rank}") as process:
            group = tuplelog.Group("ocean", [f"{launch}-{rank}" for rank in range(4)])
            for step in range(int(call_count)):
                print(process.allreduce(int(operand) + step, "sum", group))
            if launch == "first":
                print("ready", flush=True)
                process.allreduce(int(operand), "sum", group) if rank != "3" else signal.pause()
    """

    def start_member(*arguments: object) -> subprocess.Popen[str]:
        command = [sys.executable, "-c", program, cluster, space, *arguments]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)

    with contextlib.ExitStack() as stack:
        for rank in range(4):
            member = stack.enter_context(start_member("first", rank, 100, completed_count))
            stack.callback(member.kill)
            if rank == 3:
                assert member.stdout
                assert "ready\n" in member.stdout
        time.sleep(2)

    with contextlib.ExitStack() as stack:
        members = []
        for rank in [3, 0, 1, 2]:
            members.append(stack.enter_context(start_member("second", rank, 1, 3)))
            stack.callback(members[-1].kill)
            time.sleep(1 if rank == 3 else 0)
        outputs = [member.communicate(timeout=60)[0].split() for member in members]
    assert outputs == [["4", "8", "12"]] * 4


def test_group_includes_processes_outside_the_job(job_cluster: Path, space: str) -> None:
    program = """if True:
        import tuplelog
        with tuplelog.open() as process:
            process.broadcast("value", 0, tuplelog.Group("coupler", [0, "observer"]))
    """
    run_job(job_cluster, space, "--detach", "--", sys.executable, "-c", program)
    with tuplelog.open(job_cluster, space, "observer") as observer:
        assert observer.broadcast(None, 0, Group("coupler", ["worker-0", "observer"])) == "value"


@pytest.mark.parametrize(
    ("wrong_step", "wrong_call"),
    [
        (1, "allreduce(numpy.ones(4), 'sum', group)"),
        (1, "allreduce(numpy.ones(9000), 'sum', group)"),
        (1, "allreduce(cells, 'max', group)"),
        (1, "broadcast(cells, 2, group)"),
        (1, "gather(cells, 0, group)"),
        (0, "scatter([cells] * 3, 2, group)"),
        (0, "allreduce(cells, 'sum', tuplelog.Group('ocean', [0, 1, 2, 'absent']))"),
        (0, "allreduce(cells, 'sum', tuplelog.Group('ocean', [0, 2, 1]))"),
        (1, "allreduce(cells, 'sum', tuplelog.Group('ocean', [1, 2]))"),
    ],
)
def test_job_with_a_mismatched_collective_resumes_with_a_corrected_program(
    job_cluster: Path, space: str, tmp_path: Path, wrong_step: int, wrong_call: str
) -> None:
    path = tmp_path / "model.py"
    path.write_text(RESUMED_WORKER.format(3, wrong_step, wrong_call))
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_job(job_cluster, space, "-n", "3", "--", sys.executable, path)
    assert "CollectiveError" in failure.value.stdout
    check_corrected_job(job_cluster, space, path)


def test_job_that_waits_for_a_nonexistent_rank_resumes_with_a_corrected_program(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    path = tmp_path / "model.py"
    path.write_text(RESUMED_WORKER.format(4, None, "barrier()"))
    run_job(job_cluster, space, "-n", "3", "--detach", "--", sys.executable, path)
    options = ["--cluster", str(job_cluster), find_job(job_cluster, space)]
    wait_until(lambda: "absent ones are [3]" in run_command("job", "logs", *options), 60, 0.5)
    run_command("job", "suspend", "--timeout", "0s", *options)
    check_corrected_job(job_cluster, space, path)


def check_corrected_job(cluster: Path, space: str, path: Path) -> None:
    path.write_text(RESUMED_WORKER.format(3, None, "barrier()"))
    job = find_job(cluster, space)
    run_command("job", "resume", "--cluster", cluster, job)
    output = run_command("job", "attach", "--cluster", cluster, job)
    assert output.count("cells [27.0, 27.0, 27.0]") == 3, output
    with tuplelog.open(cluster, space, "observer") as observer:
        assert observer.read_all(ANY_MESSAGE) == []


@pytest.mark.parametrize("size", [3, 17])
def test_every_pair_of_different_calls_is_aborted_and_then_corrected(
    open_process: Opener, size: int
) -> None:
    last = size - 1
    calls: list[Callable[[Process, Group], object]] = [
        lambda process, group: process.broadcast(1, 0, group),
        lambda process, group: process.broadcast(1, last, group),
        lambda process, group: process.gather(1, 0, group),
        lambda process, group: process.scatter([1] * size, last, group),
        lambda process, group: process.alltoall([1] * size, group),
        lambda process, group: process.allgather(1, group),
        lambda process, group: process.reduce(1, "sum", 0, group),
        lambda process, group: process.barrier(group),
    ]

    def run_member(rank: int) -> None:
        group = create_group(size)
        process = open_process(f"member-{rank}")
        for index, pair in enumerate(itertools.combinations(calls, 2)):
            with (
                contextlib.closing(process),
                pytest.raises(tuplelog.CollectiveError, match="aborted"),
            ):
                pair[rank == index % size](process, group)
            process = open_process(f"member-{rank}")
            assert process.allreduce(rank + index, "max", group) == last + index
            process.checkpoint(b"", wait=True)
        assert process.read_all((ANY, ANY, rank, *ANY_MESSAGE[3:])) == []
        process.close()

    with ThreadPoolExecutor(size) as executor:
        list(executor.map(run_member, range(size)))


@pytest.mark.parametrize("size", [3, 18])
def test_no_member_reports_a_mismatch_before_a_crashed_one_has_aborted(
    cluster: Path, space: str, open_process: Opener, size: int
) -> None:
    program = f"""if True:
        import sys, tuplelog
        process = tuplelog.open(*sys.argv[1:], "member-1")
        group = tuplelog.Group("test", [f"member-{{rank}}" for rank in range({size})])
        process.barrier(group)
        process.gather(1, 0, group)
    """
    has_crashed = threading.Event()

    def run_member(rank: int) -> None:
        group = create_group(size)
        with contextlib.closing(open_process(f"member-{rank}")) as process:
            process.barrier(group)
            assert has_crashed.wait(60)
            with pytest.raises(tuplelog.CollectiveError, match="aborted"):
                process.gather(1, 0, group) if rank == 1 else process.barrier(group)

    def run_corrected_member(process: Process, group: Group) -> None:
        process.barrier(group)
        assert process.allreduce(1, "sum", group) == size

    with ThreadPoolExecutor(size) as executor, open_process("observer") as observer:
        survivors = [executor.submit(run_member, rank) for rank in range(size) if rank != 1]
        with subprocess.Popen([sys.executable, "-c", program, cluster, space]) as crashed:
            gather = f"gather(root 0) of {size} ranks, version 5"
            is_sent = observer.read((ANY, ANY, 0, 1, gather, *ANY_MESSAGE[5:]), timeout=60)
            crashed.kill()
        has_crashed.set()
        early_results, _ = wait(survivors, timeout=2)
        run_member(1)
    assert is_sent
    assert not early_results
    assert not any(survivor.exception() for survivor in survivors)
    run_group(open_process, size, run_corrected_member)


def test_correction_may_move_or_remove_an_aborted_collective(open_process: Opener) -> None:
    def call_extra_barrier(process: Process, group: Group) -> None:
        if process.get_group_rank(group) == 1:
            process.put(("term", 1))
        with pytest.raises(tuplelog.CollectiveError, match="aborted"):
            process.allreduce(1, "sum", group) if process.get_group_rank(
                group
            ) == 1 else process.barrier(group)

    def call_different_roots(process: Process, group: Group) -> None:
        process.put(("term", process.get_group_rank(group)))
        assert process.allreduce(1, "sum", group) == 2
        with pytest.raises(tuplelog.CollectiveError, match="aborted"):
            process.gather(1, process.get_group_rank(group), group)

    def finish_without_gather(process: Process, group: Group) -> None:
        process.put(("term", process.get_group_rank(group)))
        assert process.allreduce(1, "sum", group) == 2
        process.finish()

    for program in [call_extra_barrier, call_different_roots, finish_without_gather]:
        run_group(open_process, 2, program)
    with open_process("observer") as observer:
        assert sorted(observer.read_all(("term", int))) == [("term", 0), ("term", 1)]


def test_overflow_outside_a_job_is_attempted_again_by_the_next_open(open_process: Opener) -> None:
    def overflow_sum(process: Process, group: Group) -> None:
        with pytest.raises(tuplelog.CollectiveError, match="overflows"):
            process.allreduce(numpy.array([100], "i1"), "sum", group)

    def widen_sum(process: Process, group: Group) -> None:
        assert process.allreduce(numpy.array([100], "i2"), "sum", group).tolist() == [1800]

    for program in [overflow_sum, overflow_sum, widen_sum, widen_sum]:
        run_group(open_process, 18, program)


def test_operands_of_different_types_and_orders_are_combined(open_process: Opener) -> None:
    def reduce_operands(process: Process, group: Group) -> None:
        cells = [0.25, 0.5][: process.get_group_rank(group)]
        assert process.allreduce(sum(cells), "sum", group) == 1.0
        grid = numpy.arange(12_000, dtype="f4").reshape(3, 4000)
        operands: list[Any] = [0, grid, numpy.asfortranarray(grid)]
        total = process.allreduce(operands[process.get_group_rank(group)], "sum", group)
        assert (total.dtype, total.tolist()) == (grid.dtype, (2 * grid).tolist())

    run_group(open_process, 3, reduce_operands)


def test_alltoall_reduce_and_located_extrema(open_process: Opener) -> None:
    def run_collectives(process: Process, group: Group) -> None:
        rank = process.get_group_rank(group)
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
        total = process.allreduce(array * process.get_group_rank(group), "sum", group)
        assert (total.dtype, total.flags.f_contiguous) == (array.dtype, True)
        assert total.tolist() == (array * 153).tolist()

    run_group(open_process, 18, reduce_array)


@pytest.mark.parametrize("size", [3, 18])
def test_replay_of_a_large_allreduce_needs_no_operand_but_detects_another(
    open_process: Opener, size: int
) -> None:
    def run_member(rank: int, element: float) -> list[float]:
        with contextlib.closing(open_process(f"member-{rank}")) as process:
            operand = numpy.full(100_000, element)
            totals = [process.allreduce(operand, "sum", create_group(size)) for _ in range(2)]
            return [float(total[-1]) for total in totals]

    expected = [sum(range(size))] * 2
    with ThreadPoolExecutor(size) as executor:
        assert (
            list(executor.map(run_member, range(size), map(float, range(size))))
            == [expected] * size
        )

    for rank in (0, 1):
        assert run_member(rank, float(rank)) == expected
        with pytest.raises(tuplelog.DivergenceError, match="only floats, bytes or arrays"):
            run_member(rank, 2.5)


@pytest.mark.parametrize("size", [2, 18])
def test_member_that_crashed_in_a_large_allreduce_diverges_with_another_operand(
    cluster: Path, space: str, open_process: Opener, size: int
) -> None:
    program = f"""if True:
        import sys, numpy, tuplelog
        process = tuplelog.open(*sys.argv[1:], "member-1")
        group = tuplelog.Group("test", [f"member-{{rank}}" for rank in range({size})])
        process.barrier(group)
        process.allreduce(numpy.ones(100_000), "sum", group)
    """
    has_crashed = threading.Event()

    def run_member(rank: int, element: float = 1.0) -> float:
        with contextlib.closing(open_process(f"member-{rank}")) as process:
            process.barrier(create_group(size))
            has_crashed.wait()
            operand = numpy.full(100_000, element)
            return float(process.allreduce(operand, "sum", create_group(size))[-1])

    with ThreadPoolExecutor(size) as executor:
        totals = executor.map(run_member, [0, *range(2, size)])
        with subprocess.Popen([sys.executable, "-c", program, cluster, space]) as member:
            wait_for_staged_offer(cluster, space)
            member.kill()
        has_crashed.set()

        with pytest.raises(tuplelog.DivergenceError, match="only floats, bytes or arrays"):
            run_member(1, 100.0)
        assert [run_member(1), *totals] == [size] * size


@pytest.mark.parametrize("is_elastic", [False, True])
def test_job_that_was_suspended_in_a_large_allreduce_diverges_with_another_operand(
    job_cluster: Path, space: str, is_elastic: bool
) -> None:
    program = f"""if True:
        import sys, numpy, tuplelog
        with tuplelog.open() as process:
            group = tuplelog.Group("test", process.update_members() if {is_elastic} else [0, 1])
            process.barrier(group)
            if process.rank == 0:
                process.read(("gate",))
            operand = numpy.full(100_000, float(sys.argv[1]))
            print("total", process.allreduce(operand, "sum", group)[-1])
    """
    command = ["--", sys.executable, "-c", program]
    options = ["-n", "2", "--detach", "--max-failures=1", *["--min-count=2"] * is_elastic]
    run_job(job_cluster, space, *options, *command, "1")
    job = ["--cluster", str(job_cluster), find_job(job_cluster, space)]
    wait_for_staged_offer(job_cluster, space)
    run_command("job", "suspend", "--timeout", "0s", *job)
    with tuplelog.open(job_cluster, space, "operator") as operator:
        operator.put(("gate",))

    def resume_job(element: str) -> str:
        run_command("job", "update", *job, *command, element)
        run_command("job", "resume", *job)
        return run_command("job", "attach", *job)

    with pytest.raises(subprocess.CalledProcessError) as failure:
        resume_job("100")
    assert "DivergenceError" in failure.value.stdout
    # The replay barrier has kept rank 0 from logging the changed operand.
    assert resume_job("1").count("total 2.0") == 2


def wait_for_staged_offer(cluster: Path, space: str) -> None:
    """Wait for the first message of rank 1 to rank 0 in a reduction whose slices are staged."""
    with tuplelog.open(cluster, space, "observer") as observer:
        assert observer.read((ANY, ANY, 0, 1, *ANY_MESSAGE[4:-1], bytes), timeout=60)


def test_mismatched_shapes_fail_every_handle(open_process: Opener) -> None:
    def reduce_array(process: Process, group: Group) -> None:
        with pytest.raises(
            tuplelog.CollectiveError, match=r"rank 1 called allreduce\(Float64 \[1\]"
        ):
            process.allreduce(numpy.zeros(process.get_group_rank(group)), "sum", group)
        with pytest.raises(tuplelog.CollectiveError):
            process.checkpoint(b"")

    run_group(open_process, 2, reduce_array)


def test_invalid_arguments_make_no_call(process: Process) -> None:
    group = Group("test", ["worker", *map(str, range(19))])
    calls: dict[str, Callable[[], object]] = {
        "no default group": process.barrier,
        "must have 1 to": lambda: Group("test", []),
        "a job rank is -1": lambda: Group("test", [-1]),
        "no job ranks": lambda: process.barrier(Group("test", [0])),
        "does not list process": lambda: process.barrier(Group("test", ["other"])),
        "twice": lambda: process.barrier(Group("test", ["worker", "worker"])),
        "root is 20": lambda: process.gather(1, 20, group),
        "root is -1": lambda: process.broadcast(1, -1, group),
        "undefined for bool": lambda: process.allreduce(True, "sum", group),
        "has 1 values": lambda: process.scatter([1], 0, group),
        "the limit is": lambda: process.allreduce(numpy.zeros(513 << 20), "sum", group),
        "call start_exchange first": process.wait_exchange,
    }
    for message, call in calls.items():
        with pytest.raises(ValueError, match=message):
            call()
    for members in ("worker", {"worker"}, [0.5]):
        with pytest.raises(TypeError):
            Group("test", members)  # type: ignore[arg-type]
    assert process.sequence == 0


def test_wildcards_cannot_take_a_message(process: Process, open_process: Opener) -> None:
    def broadcast_value(member: Process, group: Group) -> None:
        member.barrier(group)
        if member.get_group_rank(group) == 1:
            assert process.read((ANY, ANY, 1, 0, *ANY_MESSAGE[4:]), timeout=60)
            with pytest.raises(ValueError, match="tuples of collectives"):
                process.try_take(ANY_MESSAGE)
            assert process.try_take((str, *[float] * 18)) is None
        assert member.broadcast("value", 0, group) == "value"

    run_group(open_process, 2, broadcast_value)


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


def test_collective_is_one_call_for_the_retention_limit(job_cluster: Path, space: str) -> None:
    program = """if True:
        import numpy, tuplelog
        with tuplelog.open() as process:
            for step in range(3):
                assert (process.allreduce(numpy.ones(1 << 17), "sum") == 6).all()
                process.checkpoint({"step": step}, wait=True)
    """
    options = ["--count", "6", "--retention-limit", "4MiB", "--max-failures", "1"]
    run_job(job_cluster, space, *options, "--", sys.executable, "-c", program)


def test_collectives_without_a_checkpoint_reach_the_retention_limit(
    cluster: Path, space: str, open_process: Opener
) -> None:
    run_command("space", "create", space, "--cluster", cluster, "--retention-limit", "4MiB")

    def run_member(process: Process) -> None:
        values, group = [bytes(1 << 20)] * 2, Group("pair", ["first", "second"])
        with pytest.raises(tuplelog.RetentionLimitError):
            [process.alltoall(values, group) for _ in range(6)]

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run_member, [open_process("first"), open_process("second")]))
