"""A job under `tuplelog exec` runs one version of its script, also behind an interpreter."""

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
