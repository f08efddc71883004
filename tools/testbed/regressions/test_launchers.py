"""A worker does not finish if its command has discarded the failure of `mpiexec`."""

import platform
import re
import sys

import pytest

from testbed.space import Space

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))


def create_program(statement: str) -> str:
    """Rank 1 has no stream, and runs `statement` after the exit of rank 0."""
    return f"""if True:
        import os, pathlib, sys, time, tuplelog
        path = pathlib.Path("opener")
        if os.environ["PMI_RANK"] == "0":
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
