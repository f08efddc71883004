"""Shell scripts as workers, for the tests of `tuplelog exec` and of the launch command."""

import subprocess
import textwrap
from pathlib import Path

from testbed.space import Space

PROLOGUE = """#!/bin/bash
set -eu
home=${TUPLELOG_ORIGINAL_DIRECTORY:-$PWD}
is_first() { mkdir "$home/once-$1" 2>/dev/null; }
crash_once() { if is_first "$1"; then kill -KILL $$; fi; }
wait_for_file() { until [ -e "$home/$1" ]; do sleep 0.05; done; }
expect_refusal() { code=0; "$@" 2>> "$home/errors" || code=$?; [ $code = 1 ]; }
"""
IN_PLACE = "-- tuplelog exec --state-dir RESTART"
IN_SCRATCH = "-- tuplelog exec --scratch-dir scratch --state-dir RESTART"


def write_file(space: Space, name: str, text: str) -> Path:
    """Writes a file below the working directory of the workers."""
    path = space.cluster.working_directory / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def read_file(space: Space, name: str) -> str:
    path = space.cluster.working_directory / name
    return path.read_text() if path.exists() else ""


def create_arguments(space: Space, options: str, script: str) -> list[str]:
    """Returns the arguments of `run` for `script`, which follows `options`."""
    write_file(space, "cycle.sh", PROLOGUE + textwrap.dedent(script)).chmod(0o755)
    return ["--env", "TUPLELOG_SYNC_OUTPUT=false", *options.split(), "--", "./cycle.sh"]


def run_script(space: Space, options: str, script: str, expected_status: int = 0) -> str:
    """Returns all output of the job."""
    result: subprocess.CompletedProcess[str]
    result = space.run_job(*create_arguments(space, options, script))
    assert result.returncode == expected_status, f"{result}\n{read_file(space, 'errors')}"
    return result.stdout + result.stderr
