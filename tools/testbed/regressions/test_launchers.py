"""A worker does not finish if its command has discarded the failure of `mpiexec`."""

import platform
import re
import sys

import pytest

from testbed.cluster import Cluster
from testbed.space import Space

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
LAUNCH = 'mpiexec -n 2 "$0" -c "$1"'
WAIT_FOR_OPENER = "until [ -L opener ] && [ ! -e opener ]; do sleep 0.05; done"
# No script reaps its launcher. In the last, a parent that never does so outlives the command.
DETACHING_SCRIPTS = {
    "exiting": f"exec cat < <(exec {LAUNCH})",
    "running": f"{LAUNCH} & {WAIT_FOR_OPENER}",
    "zombie": f"({LAUNCH} & exec sleep 600) & {WAIT_FOR_OPENER}",
}


def create_program(statement: str, opener_rank: int = 0) -> str:
    """The other rank has no stream, and runs `statement` after the exit of `opener_rank`."""
    return f"""if True:
        import os, pathlib, sys, time, tuplelog
        path = pathlib.Path("opener")
        if os.environ["PMI_RANK"] == "{opener_rank}":
            tuplelog.open().finish()
            path.symlink_to(f"/proc/{{os.getpid()}}")
        else:
            while not path.is_symlink() or path.exists():
                time.sleep(0.05)
            {statement}
    """


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="a pidfd has no exit status")
@pytest.mark.parametrize("statement", ["sys.exit(1)", "os.kill(os.getpid(), 9)"])
def test_pipeline_hides_no_failure_of_a_rank_without_a_stream(space: Space, statement: str) -> None:
    script, program = 'mpiexec -n 2 "$0" -c "$1" | cat', create_program(statement)
    result = space.run_job("--max-failures=1", "--", "bash", "-c", script, sys.executable, program)
    assert result.returncode != 0
    assert "its MPI launcher failed" in result.stderr


@pytest.mark.parametrize(
    ("script", "statement"),
    [
        ('mpiexec -n 2 "$0" -c "$1" | cat', "os._exit(0)"),
        ('(mpiexec -n 2 "$0" -c "$1"; false) | cat', "pass"),
        ('mpiexec -n 2 false; mpiexec -n 2 "$0" -c "$1"; mpiexec -n 2 false; true', "pass"),
        ("""mpiexec -n 2 sh -c '"$@" || true' sh "$0" -c "$1" | cat""", "sys.exit(1)"),
    ],
    ids=["_exit", "subshell", "other-launches", "ignored-rank"],
)
def test_other_failures_of_a_script_do_not_count(space: Space, script: str, statement: str) -> None:
    command = ["bash", "-c", script, sys.executable, create_program(statement)]
    result = space.run_job("--max-failures=1", "--", *command)
    assert result.returncode == 0, result.stderr


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="a pidfd has no exit status")
@pytest.mark.parametrize("script_name", DETACHING_SCRIPTS)
@pytest.mark.parametrize("exit_code", [0, 1])
def test_status_of_an_unreaped_launcher_counts(
    space: Space, script_name: str, exit_code: int
) -> None:
    program = create_program(f"time.sleep(1); sys.exit({exit_code})")
    command = ["bash", "-c", DETACHING_SCRIPTS[script_name], sys.executable, program]
    result = space.run_job("--max-failures=1", "--", *command)
    assert (result.returncode != 0) == bool(exit_code), result.stderr
    assert ("its MPI launcher failed" in result.stderr) == bool(exit_code)


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="a pidfd has no exit status")
@pytest.mark.parametrize(
    ("script", "statement", "is_failure"),
    [
        (f"{LAUNCH} | cat", "sys.exit(1)", True),
        (f"{LAUNCH} | cat", "os.kill(os.getpid(), 9)", True),
        (f"{LAUNCH} | cat", "os._exit(0)", False),
        (f"({LAUNCH}; false) | cat", "pass", False),
        (f"mpiexec -n 2 false; {LAUNCH}; mpiexec -n 2 false; true", "pass", False),
    ],
    ids=["exit", "kill", "_exit", "subshell", "other-launches"],
)
def test_pipeline_hides_no_failure_of_a_rank_of_a_gang(
    cluster: Cluster, script: str, statement: str, is_failure: bool
) -> None:
    """The launcher of a gang is no ancestor of its ranks."""
    cluster.start("--servers", "1", "--agents", "2")
    command = ["bash", "-c", script, sys.executable, create_program(statement)]
    result = Space(cluster, "gang").run_job("--max-failures=1", "--machine-count=2", "--", *command)
    assert (result.returncode != 0) == is_failure, result.stderr
    assert ("its MPI launcher failed" in result.stderr) == is_failure


def test_worker_does_not_finish_by_killing_a_rank(space: Space) -> None:
    program = create_program("time.sleep(600)")
    command = ["bash", "-c", DETACHING_SCRIPTS["running"], sys.executable, program]
    result = space.run_job("--max-failures=1", "--", *command)
    assert result.returncode != 0
    assert "its MPI launcher was still running" in result.stderr
