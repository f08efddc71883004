"""Wrong groups and changed programs get an error, and their corrections resume."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Opener, find_job, run_command, run_job

import tuplelog
from tuplelog import Group

MODEL = """
import os, numpy, tuplelog
with tuplelog.open() as process:
    exec(os.environ["CALLS"])
"""


def submit_job(cluster: Path, space: str, calls: str, *options: str) -> str:
    arguments = ["--detach", "--env", f"CALLS={calls}", *options]
    run_job(cluster, space, *arguments, "--", sys.executable, "-c", MODEL)
    return find_job(cluster, space)


def expect_failure(cluster: Path, job: str, error: str) -> None:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("job", "attach", "--cluster", cluster, job)
    assert error in failure.value.stdout + run_command("job", "logs", "--cluster", cluster, job)


@pytest.mark.parametrize("members", [["first"], ["first", "third"]])
def test_member_of_a_formed_group_cannot_give_another_list(
    open_process: Opener, members: list[str]
) -> None:
    names = ["first", "second"]
    processes = [open_process(name) for name in names]
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda process: process.barrier(Group("g", names)), processes))
    assert [own.allreduce(3, "sum", Group("self", [own.name])) for own in processes] == [3, 3]

    with pytest.raises(tuplelog.CollectiveError, match="another list"):
        processes[0].allreduce(1, "sum", Group("g", members))


def test_groups_with_one_name_have_only_their_listed_members(job_cluster: Path, space: str) -> None:
    calls = """
members = range(process.rank // 4 * 4, process.rank // 4 * 4 + 4)[::-1]
listed = [f"worker-{rank}" for rank in members] if process.rank % 2 else members
assert process.allgather(process.rank, tuplelog.Group("member", listed)) == list(members)
"""
    job = submit_job(job_cluster, space, calls, "-n", "8", "--max-failures", "1")
    run_command("job", "attach", "--cluster", job_cluster, job)


def test_members_are_the_streams_of_equal_index(job_cluster: Path, space: str) -> None:
    program = """if True:
        import tuplelog
        from concurrent.futures import ThreadPoolExecutor
        def run_stream(index):
            with tuplelog.open(stream=index) as process:
                process.complete_restore()
                value = 10 * index + process.rank
                assert process.allgather(value) == [10 * index, 10 * index + 1]
                group = tuplelog.Group("reversed", [1, 0])
                assert process.allgather(value, group) == [10 * index + 1, 10 * index]
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(run_stream, range(3)))
    """
    options = ["-n", "2", "--stream-count", "3", "--max-failures", "1"]
    run_job(job_cluster, space, *options, "--", sys.executable, "-c", program)


@pytest.mark.parametrize(
    ("call", "changed_call"),
    [("allgather(4)", "allgather(8)"), ("minloc(numpy.ones(4))", "minloc(numpy.ones(8))")],
)
def test_accepted_divergence_covers_no_other_int_or_shape_of_an_operand(
    job_cluster: Path, space: str, call: str, changed_call: str
) -> None:
    calls = "process.{}; process.put(('done',)); process.take(('continue',))"
    job = submit_job(job_cluster, space, calls.format(call), "-n", "2")
    options = ["--cluster", str(job_cluster), job]
    with tuplelog.open(job_cluster, space, "observer") as observer:
        observer.take_each([("done",), ("done",)])
        run_command("job", "suspend", "--timeout", "0s", *options)
        observer.put_many([("continue",), ("continue",)])

    run_command("job", "update", "--env", f"CALLS={calls.format(changed_call)}", *options)
    run_command("job", "resume", "--accept-divergence", *options)

    expect_failure(job_cluster, job, "DivergenceError")


def test_jobs_with_different_resume_counts_continue_after_a_shared_abort(
    job_cluster: Path, space: str
) -> None:
    calls = "process.allreduce(1, '{}', tuplelog.Group('coupled', ['ocean-0', 'coupler-0']))"
    cluster_options = ["--cluster", str(job_cluster)]
    ocean = submit_job(job_cluster, space, calls.format("sum"), "--name", "ocean")
    run_command("job", "suspend", "--timeout", "0s", *cluster_options, ocean)
    run_command("job", "resume", *cluster_options, ocean)
    coupler = submit_job(job_cluster, space, calls.format("max"), "--name", "coupler")
    for job in (ocean, coupler):
        expect_failure(job_cluster, job, "CollectiveError")

    corrected = f"CALLS={calls.format('sum')}"
    run_command("job", "update", "--env", corrected, *cluster_options, coupler)
    for action in ("resume", "attach"):
        for job in (ocean, coupler):
            run_command("job", action, *cluster_options, job)


def test_replay_of_a_corrected_program_skips_the_aborted_collective(
    job_cluster: Path, space: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls = "process.allreduce(1, ['sum', 'max'][process.rank])"
    expect_failure(job_cluster, submit_job(job_cluster, space, calls, "-n", "2"), "CollectiveError")

    monkeypatch.setenv("CALLS", "process.allreduce(1, 'sum')")
    options = ["--cluster", str(job_cluster), "--space", space, "worker-1"]
    run_command("process", "replay", *options, "--", sys.executable, "-c", MODEL)
