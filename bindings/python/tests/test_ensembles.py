"""Elastic groups: retirement, `job scale`, and the model time in `status`."""

import functools
import itertools
import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import (
    find_job,
    list_tuples,
    run_command,
    run_job,
    run_tuplelog,
    start_cluster,
    write_program,
)

import tuplelog
from testbed import waiting

wait_until = functools.partial(waiting.wait_until, timeout_seconds=120)

ELASTIC = ["--name=member", "--min-count=2", "--on-failure=retire", "--max-failures=1"]

# The victim contributes to the sum of cycle 1, and aborts inside that collective in every
# incarnation. The last rank enters it only after the retirement, and later replays its whole log.
RETIRING_PROGRAM = """
import os, pathlib, signal, sys, threading, time, numpy, tuplelog

victim, length, marker = int(sys.argv[1]), int(sys.argv[2]), pathlib.Path(sys.argv[3])

def abort_in_collective():
    time.sleep(0.3)
    os._exit(3)

with tuplelog.open() as process:
    rank, last_rank = process.rank, process.size - 1
    for cycle in range(3):
        while True:
            ranks = process.update_members()
            if cycle == 1 and rank == victim:
                threading.Thread(target=abort_in_collective).start()
            if cycle == 1 and rank == last_rank:
                assert process.take_from(f"member-{victim}", ("never", victim, int)) is None
            try:
                group = tuplelog.Group("ensemble", ranks)
                total = process.allreduce(numpy.full(length, 2**rank), "sum", group)
                break
            except tuplelog.MembershipChangedError:
                process.put(("changed", cycle, rank))
        process.put(("sum", cycle, rank, int(total[-1]), len(ranks)))
    if rank == last_rank and not marker.exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)
"""

# Each cycle starts when the test puts its "go". A new member learns the cycle from rank 0.
SCALED_PROGRAM = """
import time, tuplelog

with tuplelog.open() as process:
    while process.rank in (ranks := process.update_members()):
        group = tuplelog.Group("ensemble", ranks)
        command = process.take(("go", str))[1] if process.rank == ranks[0] else ""
        command = process.broadcast(command, 0, group)
        if command == "stop":
            break
        if command == "suspend":
            process.is_suspend_requested()
            process.put(("waiting", process.rank))
            while not process.is_suspend_requested():
                time.sleep(0.05)
            process.suspend(b"state")
        process.report_progress(17.0 + process.rank, 30.0, "days")
        members = process.allgather(process.rank, group)
        if process.rank == ranks[0]:
            process.put(("members", str(members)))
"""

# Member 1 is killed after its put, and its successors put another float.
DIVERGING_PROGRAM = """
import os, pathlib, signal, sys, tuplelog

with tuplelog.open() as process:
    marker = pathlib.Path(sys.argv[1], f"killed-{process.rank}")
    process.put(("state", process.rank, float(marker.exists())))
    if process.rank == 1 and not marker.exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)
"""

# Rank 1 calls another operation until the program is corrected.
MISMATCHED_PROGRAM = """
import os, tuplelog

with tuplelog.open() as process:
    group = tuplelog.Group("ensemble", process.update_members())
    is_wrong = process.rank == 1 and "IS_CORRECTED" not in os.environ
    process.put(("total", process.allreduce(1, "max" if is_wrong else "sum", group)))
"""

# The pattern of the manual. The members cycle until the analysis sends a negative increment.
CYCLING_PROGRAM = """
import numpy, tuplelog

with tuplelog.open() as process:
    cycle = 0
    while process.rank in (ranks := process.update_members()):
        cycle = process.allreduce(cycle + 1, "max", tuplelog.Group("ensemble", ranks))
        process.put(("state", process.rank, cycle, numpy.array(ranks)))
        if process.take(("increment", process.rank, int))[2] < 0:
            break
"""

# The array changes during its put, which therefore fails after most of its chunks are stored.
INTERRUPTED_PROGRAM = """
import threading, numpy, tuplelog

def change_array():
    while True:
        array[0] += 1

with tuplelog.open() as process:
    if process.rank == 2:
        process.put(("kept", bytes(1 << 20)))
        array = numpy.zeros(40 << 17)
        threading.Thread(target=change_array, daemon=True).start()
        while True:
            process.put(("changed", array))
            process.take(("changed", numpy.ndarray))
"""

# The two submitted members crash after they have admitted the given number of workers.
REPLACED_PROGRAM = """
import sys, tuplelog

with tuplelog.open() as process:
    member_count = 2 + int(sys.argv[1])
    while member_count > 2 and len(process.update_members()) < member_count:
        pass
    if process.rank < 2:
        process.read(("blow up",))
        sys.exit(1)
    process.put(("admitted",))
    process.update_members()
"""


def get_json(cluster: Path, *arguments: str) -> Any:
    return json.loads(run_command("--cluster", cluster, "--json", *arguments))


def get_job_state(cluster: Path, space: str) -> str:
    return str(
        next(job for job in get_json(cluster, "job", "list") if job["space"] == space)["state"]
    )


def list_messages(cluster: Path, space: str) -> list[tuple[object, ...]]:
    with tuplelog.open(cluster, space, "inspector") as process:
        return process.read_all(("tuplelog.collective", *[tuplelog.ANY] * 18))


@pytest.mark.parametrize(("victim", "length"), [(0, 1), (2, 20_000)])
def test_survivors_repeat_a_collective_to_which_a_retired_member_has_contributed(
    job_cluster: Path, space: str, tmp_path: Path, victim: int, length: int
) -> None:
    program = write_program(tmp_path, RETIRING_PROGRAM)
    command = [sys.executable, str(program), str(victim), str(length), str(tmp_path / "killed")]

    result = run_tuplelog(job_cluster, "run", "--space", space, "-n4", *ELASTIC, "--", *command)

    assert result.returncode == 0, result.stdout + result.stderr
    assert f"retired: member-{victim}\n" in result.stderr
    survivors = [rank for rank in range(4) if rank != victim]
    assert list_tuples(job_cluster, space, "changed", int, int) == [
        ("changed", 1, rank) for rank in survivors
    ]
    assert list_tuples(job_cluster, space, "sum", int, int, int, int) == [
        *[("sum", 0, rank, 15, 4) for rank in range(4)],
        *[("sum", cycle, rank, 15 - 2**victim, 3) for cycle in (1, 2) for rank in survivors],
    ]
    assert len(list_messages(job_cluster, space)) == 1, "only the list of members remains"


def test_process_outside_the_group_gets_what_a_member_put_before_its_retirement(
    job_cluster: Path, space: str
) -> None:
    program = (
        "import sys, tuplelog; process = tuplelog.open(); process.put(('state', process.rank, 0))\n"
        "if process.rank == 1: sys.exit(1)\n"
        "process.take(('stop', process.rank)); process.finish()"
    )
    run_job(job_cluster, space, "-n3", *ELASTIC, "--detach", "--", sys.executable, "-c", program)

    for _ in ("live", "replayed"):
        process = tuplelog.open(job_cluster, space, "analysis")
        assert process.read_from("member-1", ("state", 1, int)) == ("state", 1, 0)
        assert process.take_from("member-1", ("state", 1, int)) == ("state", 1, 0)
        assert process.take_from("member-1", ("state", 1, int)) is None
        assert process.list_members("member") == [0, 2]
        process.put_many([("stop", 0), ("stop", 2)])
        assert process.take_from("member-2", ("state", 2, 1)) is None
        with pytest.raises(ValueError, match="routing key"):
            process.take_from("member-0", ("state", int, int))
        with pytest.raises(ValueError, match="no member of an elastic group"):
            process.update_members()
        process.close()

    with pytest.raises(tuplelog.Error, match="no elastic group"):
        tuplelog.open(job_cluster, space, "other").take_from("analysis-0", ("state", 0, 1))


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_group_of_an_ended_job_stays_for_another_job_and_its_branch(
    job_cluster: Path, space: str, tmp_path: Path, has_checkpoint: bool
) -> None:
    member = f"""import tuplelog
with tuplelog.open() as process:
    if process.rank == 0: process.put(("state", 0))
    if {has_checkpoint}: process.checkpoint({{"step": 1}}, wait=True)"""
    analysis = f"""import os, time, tuplelog
with tuplelog.open() as process:
    os.makedirs({str(tmp_path / "opened")!r}, exist_ok=True)
    while not os.path.exists({str(tmp_path / "start")!r}): time.sleep(0.05)
    states = [process.take_from(f"member-{{rank}}", ("state", rank)) for rank in range(2)]
    process.put(("result", repr((states, process.list_members("member")))))"""
    run_job(job_cluster, space, "-n2", *ELASTIC, "--", sys.executable, "-c", member)
    ended_job, branch = find_job(job_cluster, space), f"{space}-branch"
    options = ["--name=analysis", "--detach", "--max-failures=1"]
    run_job(job_cluster, space, *options, "--", sys.executable, "-c", analysis)
    wait_until((tmp_path / "opened").exists)
    run_command("--cluster", job_cluster, "job", "suspend", space, "--timeout=0")
    run_command("--cluster", job_cluster, "job", "branch", space, branch)
    (tmp_path / "start").touch()

    for name in (branch, space):
        run_command("--cluster", job_cluster, "job", "resume", name)
        run_command("--cluster", job_cluster, "job", "attach", name)
        results = list_tuples(job_cluster, name, "result", str)
        assert results == [("result", "([('state', 0), None], [])")]
        deletion = run_tuplelog(job_cluster, "job", "delete", ended_job)
        assert (deletion.returncode == 0) == (name == space), deletion.stderr


def test_scaling_takes_effect_in_one_update_and_a_branch_keeps_it(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    def run_cycle(name: str) -> str:
        with tuplelog.open(job_cluster, name, f"driver-{time.monotonic_ns()}") as driver:
            driver.put(("go", "cycle"))
            members: str = driver.take(("members", str))[1]
            return members

    def get_progress() -> list[tuple[str, float]]:
        rows = get_json(job_cluster, "status")["progress"]
        return [
            (row["slowest_process"], row["model_time"]) for row in rows if row["space"] == space
        ]

    program = write_program(tmp_path, SCALED_PROGRAM)
    run_job(job_cluster, space, "-n3", *ELASTIC, "--detach", "--", sys.executable, program)
    assert run_cycle(space) == "[0, 1, 2]"
    wait_until(lambda: get_progress() == [("member-0", 17.0)])

    get_json(job_cluster, "job", "scale", space, "2")
    wait_until(lambda: run_cycle(space) == "[0, 1]")
    get_json(job_cluster, "job", "scale", space, "3")
    wait_until(lambda: run_cycle(space) == "[0, 1, 3]")

    def has_member_left() -> bool:
        jobs = get_json(job_cluster, "job", "list")
        return any(job["space"] == space and job["finished_count"] == 1 for job in jobs)

    wait_until(has_member_left)
    with tuplelog.open(job_cluster, space, "operator") as operator:
        operator.put(("go", "suspend"))
        operator.take_each([("waiting", rank) for rank in (0, 1, 3)])
    get_json(job_cluster, "job", "suspend", space, "--timeout=1h")
    get_json(job_cluster, "job", "branch", space, branch := f"{space}-branch")
    get_json(job_cluster, "job", "resume", branch)
    assert run_cycle(branch) == "[0, 1, 3]"
    for name in (space, branch):
        get_json(job_cluster, "job", "cancel", name)


def test_divergence_of_a_member_fails_the_job_and_keeps_its_log(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    command = [sys.executable, str(write_program(tmp_path, DIVERGING_PROGRAM)), str(tmp_path)]

    result = run_tuplelog(job_cluster, "run", "--space", space, "-n3", *ELASTIC, "--", *command)

    assert result.returncode == 1
    assert "retired:" not in result.stderr
    assert "diverged from its log" in result.stderr
    run_command("--cluster", job_cluster, "job", "resume", space, "--accept-divergence")
    wait_until(lambda: get_job_state(job_cluster, space) == "finished")
    assert list_tuples(job_cluster, space, "state", int, float) == [
        ("state", rank, 0.0) for rank in range(3)
    ]


@pytest.mark.parametrize(("admitted_count", "state"), [(0, "failed"), (2, "finished")])
def test_added_workers_replace_retired_members_only_once_they_are_admitted(
    job_cluster: Path, space: str, tmp_path: Path, admitted_count: int, state: str
) -> None:
    command = [sys.executable, str(write_program(tmp_path, REPLACED_PROGRAM)), str(admitted_count)]
    run_job(job_cluster, space, "-n2", *ELASTIC, "--detach", "--", *command)

    get_json(job_cluster, "job", "scale", space, "4")
    with tuplelog.open(job_cluster, space, "operator") as operator:
        operator.take_each([("admitted",)] * admitted_count)
        operator.put(("blow up",))

    wait_until(lambda: get_job_state(job_cluster, space) in ("failed", "finished"))
    assert get_job_state(job_cluster, space) == state


def test_mismatch_retires_no_member_and_can_be_corrected(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    command = [sys.executable, str(write_program(tmp_path, MISMATCHED_PROGRAM))]

    result = run_tuplelog(job_cluster, "run", "--space", space, "-n3", *ELASTIC, "--", *command)

    assert result.returncode == 1
    assert "correct the program and resume" in result.stdout
    run_command("--cluster", job_cluster, "job", "update", space, "--env", "IS_CORRECTED=1")
    run_command("--cluster", job_cluster, "job", "resume", space)
    wait_until(lambda: get_job_state(job_cluster, space) in ("failed", "finished"))
    assert list_tuples(job_cluster, space, "total", int) == [("total", 3)] * 3
    assert list_messages(job_cluster, space) == []


def test_analysis_follows_the_list_of_each_cycle_while_the_job_is_scaled(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    def run_cycle(increment: int) -> list[int]:
        cycle = next(cycles)
        ranks: list[int] = analysis.read(("state", int, cycle, numpy.ndarray))[3].tolist()
        for rank in ranks:
            assert analysis.take_from(f"member-{rank}", ("state", rank, cycle, numpy.ndarray))
        analysis.put_many([("increment", rank, increment) for rank in ranks])
        return ranks

    program, cycles = write_program(tmp_path, CYCLING_PROGRAM), itertools.count(1)
    run_job(job_cluster, space, "-n3", *ELASTIC, "--detach", "--", sys.executable, program)
    with tuplelog.open(job_cluster, space, "analysis") as analysis:
        assert run_cycle(0) == [0, 1, 2]
        get_json(job_cluster, "job", "scale", space, "2")
        wait_until(lambda: run_cycle(0) == [0, 1])
        get_json(job_cluster, "job", "scale", space, "4")
        wait_until(lambda: run_cycle(0) == [0, 1, 3, 4])
        run_cycle(-1)
    wait_until(lambda: get_job_state(job_cluster, space) == "finished")


def test_chunks_of_the_interrupted_put_of_a_retired_member_are_freed_with_its_job(
    tmp_path: Path,
) -> None:
    with start_cluster(1, agent_count=1) as cluster:
        command = [sys.executable, write_program(tmp_path, INTERRUPTED_PROGRAM)]

        output = run_job(cluster, "job", "-n3", *ELASTIC, "--", *map(str, command))

        assert "changed during the call" in output
        get_json(cluster, "job", "delete", "job")
        wait_until(lambda: get_json(cluster, "status")["chunk_count"] == 1)
        assert list_tuples(cluster, "job", "kept", bytes) == [("kept", bytes(1 << 20))]


def test_default_group_of_an_elastic_worker_is_refused(job_cluster: Path, space: str) -> None:
    program = "import tuplelog; tuplelog.open().barrier()"
    options = ["--min-count=1", "--max-failures=1", "--", sys.executable, "-c", program]
    result = run_tuplelog(job_cluster, "run", "--space", space, *options)
    assert result.returncode == 1
    assert "ranks that `update_members` returns" in result.stdout
