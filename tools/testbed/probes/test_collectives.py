"""Collectives after a cancelled job, with mismatched calls, and with operands of several types."""

import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy

import tuplelog
from testbed.space import Space, create_command

#: Each thread is one member of the group of one collective. `calls` maps a name to a function
#: of a handle, a group and a value.
MEMBERS = """
import sys, tuplelog
from concurrent.futures import ThreadPoolExecutor
calls = {
    "allreduce": lambda p, g, v: p.allreduce(v, "sum", g),
    "maxloc": lambda p, g, v: p.maxloc(v, g),
    "reduce": lambda p, g, v: p.reduce(v, "sum", 0, g),
    "gather": lambda p, g, v: p.gather(v, 0, g),
    "allgather": lambda p, g, v: p.allgather(v, g),
    "alltoall": lambda p, g, v: p.alltoall([v] * g.size, g),
    "broadcast": lambda p, g, v: p.broadcast(v, 1, g),
    "scatter": lambda p, g, v: p.scatter([v] * g.size if p.get_group_rank(g) == 1 else None, 1, g),
}
process = tuplelog.open()
value, first_rank = int(sys.argv[1]), int(sys.argv[2])
def run_member(name, rank, size):
    with tuplelog.open(name=f"{process.name}-{name}-{rank}-{size}", external=True) as member:
        group = tuplelog.Group(name, [f"{process.name}-{name}-{r}-{size}" for r in range(size)])
        member.barrier(group)
        if rank < first_rank:
            member.take(("never",))
        member.put(("started", value))
        result = calls[name](member, group, value)
        member.put(("result", value, name, size, rank, repr(result)))
groups = [*((name, 4) for name in calls), ("allreduce", 17)]
members = [(name, rank, size) for name, size in groups for rank in range(size)]
with ThreadPoolExecutor(len(members)) as executor:
    list(executor.map(run_member, *zip(*members)))
process.finish()
"""
GROUP_COUNT, MEMBER_COUNT = 9, 8 * 4 + 17

MISMATCHED_PROGRAM = """
import sys, numpy, tuplelog
with tuplelog.open() as process:
    ones = numpy.ones(3)
    first = process.allreduce(process.rank)
    call = sys.argv[1] if process.rank == 2 else "process.allreduce(ones)"
    process.put(("result", process.rank, first, repr(eval(call).tolist()), process.allreduce(5)))
"""
MISMATCHES = (
    "process.allreduce(ones, 'max')",
    "process.allreduce(numpy.ones(100_000))",
    "process.allreduce(numpy.full(3, 2**53 + 1))",
    "process.allgather(ones)",
    "process.reduce(ones)",
    "process.barrier()",
    "process.alltoall([1, 2, 3])",
    "process.broadcast(ones, 2)",
    "process.gather(ones, 0)",
    "process.allreduce(ones, 'sum', tuplelog.Group('worker', [0, 2, 1]))",
)


def test_cancelled_collectives(space: Space) -> None:
    """Rank 0 of each group stops in the first job, whose members send 100 instead of 1."""
    job_file = space.create_directory() / "job.toml"

    def submit_job(name: str, value: int, first_rank: int) -> None:
        _, *command = create_command(MEMBERS, value, first_rank)
        job_file.write_text(f'[[group]]\nname = "{name}"\ncommand = {json.dumps(command)}')
        space.submit_job(str(job_file))

    submit_job("first", 100, 1)
    space.wait_for_tuples(("started", 100), MEMBER_COUNT - GROUP_COUNT)
    space.wait_for_tuples((tuplelog.ANY, tuplelog.ANY, 0, *(tuplelog.ANY,) * 16), 8 * 3 + 16)
    space.control_job("cancel")
    submit_job("second", 1, 0)
    space.wait_for_job()
    results = space.read_all(("result", 1, str, int, int, str))
    assert len(results) == MEMBER_COUNT
    for _, _, name, size, rank, result in results:
        expected = {
            "allreduce": size,
            "maxloc": (1, 0),
            "reduce": None if rank else size,
            "gather": None if rank else [1] * size,
            "allgather": [1] * size,
            "alltoall": [1] * size,
        }.get(name, 1)
        assert result == repr(expected), f"rank {rank} of {size} got {result} from {name}"


def test_mismatched_collectives(space: Space) -> None:
    """Each resume tries another wrong program, until the correct one."""
    space.submit_job("-n", "3", "--max-failures", "1", "--", "false")
    space.wait_for_job(1)
    for call in MISMATCHES:
        space.control_job("update", *create_command(MISMATCHED_PROGRAM, call))
        space.control_job("resume")
        space.wait_for_job(1)
        assert "CollectiveError" in str(space.get_events()[-6:]) + space.control_job("logs"), call
        assert space.read_all(("result", int, int, str, int)) == [], call
    space.control_job("update", *create_command(MISMATCHED_PROGRAM, "process.allreduce(ones)"))
    space.control_job("resume")
    space.wait_for_job()
    expected = [("result", rank, 3, "[3.0, 3.0, 3.0]", 15) for rank in range(3)]
    assert space.read_all(("result", int, int, str, int)) == expected
    assert space.read_all((tuplelog.ANY,) * 19) == []


def test_mixed_operands(space: Space) -> None:
    """Each sum has the value that NumPy computes, in every order of the ranks."""
    grid = numpy.arange(24.0).reshape(2, 3, 4) / 7
    cases: list[list[Any]] = [
        [0, 0.1, 0.2],
        [0, grid, grid],
        [0, grid.astype("f4"), grid.astype("f4")],
        [grid, numpy.asfortranarray(grid), grid.transpose(1, 0, 2).copy().transpose(1, 0, 2)],
        [grid.astype("f4"), grid, grid.astype(">f8")],
        [numpy.full(3, 100, "i1"), numpy.full(3, 200, "u1"), numpy.full(3, 7, "i4")],
        [numpy.full(3, 1j, "c8"), numpy.full(3, 0.1), 2],
        [numpy.zeros(0), 0, numpy.zeros(0, "i8")],
        [numpy.float64(0.1), numpy.int32(3), numpy.array(0.5)],
        [0, numpy.arange(20_000) / 3, numpy.arange(20_000)],
    ]
    cases = [case[shift:] + case[:shift] for case in cases for shift in range(3)]

    def compute_sums(rank: int) -> list[Any]:
        with space.open(f"member-{rank}") as process:
            group = tuplelog.Group("group", [f"member-{rank}" for rank in range(3)])
            return [process.allreduce(case[rank], "sum", group) for case in cases]

    with ThreadPoolExecutor(3) as executor:
        for sums in executor.map(compute_sums, range(3)):
            for case, result in zip(cases, sums, strict=True):
                assert numpy.array_equal(result, case[0] + case[1] + case[2]), (case, result)
