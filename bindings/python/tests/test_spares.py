"""Spares of a Python program."""

import sys
from pathlib import Path

from conftest import run_job, write_program

# The first incarnation kills itself once a spare has started. A program with the whole name of the
# variable would get no spares.
PROGRAM = """
import os, pathlib, signal, sys, time, tuplelog

directory = pathlib.Path(sys.argv[1])
(directory / f"{os.getpid()}.start").touch()
with tuplelog.open() as process:
    assert os.environ["TUPLELOG_" + "RANK"] == "unknown.until.open"
    while process.incarnation == 1:
        if len(starts := list(directory.glob("*.start"))) == 2:
            (directory / "early").write_text(" ".join(path.stem for path in starts))
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.01)
    is_spare = str(os.getpid()) in (directory / "early").read_text().split()
    print(process.name, process.rank, process.size, process.incarnation, is_spare)
"""


def test_rank_of_a_spare_is_no_number_for_a_shell(job_cluster: Path, space: str) -> None:
    script = 'name=RANK; (echo "$((1000 + TUPLELOG_$name))") || echo refused; exec "$0" -c "$1"'
    command = ["bash", "-c", script, sys.executable, "import tuplelog; tuplelog.open().finish()"]
    assert "] refused" in run_job(job_cluster, space, "--spares", "--", *command)


def test_spare_gets_its_identity_from_open(job_cluster: Path, space: str, tmp_path: Path) -> None:
    command = [sys.executable, str(write_program(tmp_path, PROGRAM)), str(tmp_path)]
    output = run_job(job_cluster, space, "--spares", "--name=tile", "--", *command)
    assert "[tile-0] tile-0 0 1 2 True" in output
