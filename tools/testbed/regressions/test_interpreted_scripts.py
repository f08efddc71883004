"""A job under `tuplelog exec` runs one version of its script, also behind an interpreter."""

import os

import pytest

from testbed.regressions.scripts import write_file
from testbed.space import Space


@pytest.mark.parametrize("interpreter", ["sh", "bash -eu"])
def test_restart_refuses_an_edited_script(space: Space, interpreter: str) -> None:
    text = 'tuplelog checkpoint; echo "exit 0" > "$0.new"; mv "$0.new" "$0"; exit 1\n'
    script = write_file(space, "cycle.sh", text)
    options = "--env TUPLELOG_SYNC_OUTPUT=false -- tuplelog exec --state-dir RESTART --"
    result = space.run_job(*options.split(), *interpreter.split(), str(script))
    assert result.returncode == 1
    assert f"program file {script}" in result.stdout + result.stderr


def test_argument_of_a_script_in_path_is_not_pinned(space: Space) -> None:
    text = 'for day in 1 2; do echo $day >> "$1"; tuplelog tuple put day $day; done\n'
    search_path = f"{write_file(space, 'bin/driver.sh', text).parent}:{os.environ['PATH']}"
    write_file(space, "run.log", "")
    command = "tuplelog exec --state-dir RESTART -- bash driver.sh run.log"
    result = space.run_job("--env", f"PATH={search_path}", "--", *command.split())
    assert result.returncode == 0, result
