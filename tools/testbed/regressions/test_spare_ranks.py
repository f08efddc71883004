"""With `--spares`, a command that names `TUPLELOG_RANK` gets its true rank at every start."""

import sys

import pytest

from testbed.network import run_shell
from testbed.regressions.scripts import IN_SCRATCH, create_arguments, write_file
from testbed.space import Space, create_command
from testbed.waiting import wait_until

# Starts its arguments with one more, which is the rank.
WRAPPER_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **arguments) {
  char rank[16];
  sprintf(rank, "%d", atoi(getenv("TUPLELOG_RANK")));
  return execl(arguments[1], arguments[1], arguments[2], rank, NULL);
}
"""
# The first incarnation crashes once the file `crash` exists.
PROGRAM = """
import os, sys, time, tuplelog
with tuplelog.open() as process:
    print(process.rank, sys.argv[1], file=open("ranks", "a"), flush=True)
    while process.incarnation == 1:
        os.path.exists("crash") and os.kill(os.getpid(), 9)
        time.sleep(0.05)
"""


def build_wrapper(space: Space) -> None:
    write_file(space, "wrapper.c", WRAPPER_SOURCE)
    run_shell(f"cd {space.cluster.working_directory}; mkdir bin; cc wrapper.c -o bin/wrapper")


def test_atoi_gives_no_two_workers_one_rank(space: Space) -> None:
    program = """
    import ctypes, os, tuplelog
    rank = ctypes.CDLL(None).atoi(os.environ["TUPLELOG_RANK"].encode())
    with tuplelog.open() as process:
        process.put(("rank", rank))
    """
    space.run_job("-n", "2", "--spares", *create_command(program))
    assert sorted(space.read_all(("rank", int))) == [("rank", 0), ("rank", 1)]


@pytest.mark.parametrize(
    "command",
    [
        ["--", "bin/wrapper"],
        ["--env", "PATH=/usr/bin:bin", "--", "wrapper"],
        ["--", "sh", "wrapper.sh"],
        ["--program-file", "bin/wrapper", "--", "sh", "-c", 'exec bin/wrapper "$@"', "sh"],
    ],
    ids=["executable", "search_path", "script", "program_file"],
)
def test_successor_of_a_rank_reader_gets_its_rank(space: Space, command: list[str]) -> None:
    build_wrapper(space)
    write_file(space, "wrapper.sh", 'exec "$@" "$TUPLELOG_RANK"')
    write_file(space, "model.py", PROGRAM)
    space.submit_job("-n", "2", "--spares", *command, sys.executable, "model.py")
    wait_until(lambda: len(space.read_lines("ranks")) == 2)
    wait_until(lambda: "names TUPLELOG_RANK" in space.cluster.run("status").stdout)
    write_file(space, "crash", "")
    assert "this group gets no spares" in space.wait_for_job()
    assert sorted(space.read_lines("ranks")) == ["0 0", "0 0", "1 1", "1 1"]


@pytest.mark.parametrize("wrapper", [[], ["env", "OMP_NUM_THREADS=1"], ["nice"]], ids=" ".join)
def test_script_under_exec_keeps_its_spares(space: Space, wrapper: list[str]) -> None:
    script = 'tuplelog tuple put rank "$TUPLELOG_RANK"'
    arguments = create_arguments(space, f"-n 2 --spares {IN_SCRATCH}", script)
    index = arguments.index("tuplelog")
    space.submit_job(*arguments[:index], *wrapper, *arguments[index:])
    assert "no spares" not in space.wait_for_job()
    assert sorted(space.read_all(("rank", int))) == [("rank", 0), ("rank", 1)]


def test_wrapper_of_exec_gets_its_rank_from_a_program_file(space: Space) -> None:
    write_file(space, "rank.sh", 'echo "$TUPLELOG_RANK" >> ranks')
    write_file(space, "wrapper.sh", '. ./rank.sh; exec "$@"')
    options = f"-n 2 --spares --program-file rank.sh -- sh wrapper.sh {IN_SCRATCH[3:]}"
    space.run_job(*create_arguments(space, options, "true")).check_returncode()
    assert sorted(space.read_lines("ranks")) == ["0", "1"]
