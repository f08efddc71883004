"""Tests `tuplelog slurm` on a real Slurm. The scenarios mostly wait, so all run at once."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pytest
import slurm_scenarios

TIMEOUT_SECONDS = 600
SLURM_COMMANDS = ["slurmctld", "slurmd", "sbatch", "munged"]
MPI_COMMANDS = ["mpicc", "mpiexec", "mpifort"]
REQUIRED_COMMANDS = [*SLURM_COMMANDS, *MPI_COMMANDS, "ip", "nsenter", "ps", "setpriv", "unshare"]
SEARCH_PATH = f"{os.environ['PATH']}:/usr/sbin:/sbin"
TOOLS_DIRECTORY = str(Path(__file__).parents[2] / "tools")
PYTHON_PATH = ":".join(filter(None, [os.environ.get("PYTHONPATH"), TOOLS_DIRECTORY]))
# The end of the first process of a PID namespace kills all others.
UNSHARE = ["unshare", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc", "--uts"]


class ScenarioRun(NamedTuple):
    process: subprocess.Popen[bytes]
    directory: Path
    deadline: float


def start_scenario(name: str, search_path: str) -> ScenarioRun:
    # A short path, because agents create sockets below it.
    directory = Path(tempfile.mkdtemp(prefix="slurm-"))
    command = [*UNSHARE, sys.executable, slurm_scenarios.__file__, name]
    with open(directory / "scenario.out", "w") as output:
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", *command],
            cwd=directory,
            env=os.environ | {"PATH": search_path, "PYTHONPATH": PYTHON_PATH},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    return ScenarioRun(process, directory, time.monotonic() + TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def runs(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, ScenarioRun]]:
    for command in REQUIRED_COMMANDS:
        if not shutil.which(command, path=SEARCH_PATH):
            pytest.skip(f"{command} is not installed")
    if os.geteuid() != 0 or subprocess.run([*UNSHARE, "--time", "true"]).returncode != 0:
        pytest.skip("creating namespaces needs root")
    selected = {item.name for item in request.session.items}
    names = [name for name in slurm_scenarios.SCENARIOS if f"test_scenario[{name}]" in selected]
    # Each node has its own /dev/shm, which would hide a build directory there.
    binary_directory = tmp_path_factory.mktemp("bin")
    shutil.copy(shutil.which("tuplelog") or "tuplelog", binary_directory)
    runs = {name: start_scenario(name, f"{binary_directory}:{SEARCH_PATH}") for name in names}
    yield runs
    for run in runs.values():
        run.process.kill()
        run.process.wait()
        shutil.rmtree(run.directory, ignore_errors=True)
    shutil.rmtree(binary_directory)


class KnownBugError(Exception):
    pass


KNOWN_BUG_MARK = pytest.mark.xfail(
    raises=KnownBugError, strict=True, reason="see the known issues in README.md"
)


@pytest.mark.timeout(TIMEOUT_SECONDS + 60)
@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=[KNOWN_BUG_MARK] if name in slurm_scenarios.KNOWN_BUGS else [])
        for name in slurm_scenarios.SCENARIOS
    ],
)
def test_scenario(runs: dict[str, ScenarioRun], name: str) -> None:
    process, directory, deadline = runs[name]
    try:
        status = process.wait(max(0, deadline - time.monotonic()))
        if status == slurm_scenarios.KNOWN_BUG_STATUS:
            raise KnownBugError(name)
        assert status == 0
    finally:
        # A link into a file system that the scenario mounted is dangling here.
        for path in sorted(filter(Path.exists, directory.glob("*.out"))):
            lines = path.read_text(errors="replace").splitlines()
            print(path.name, *[line for line in lines if " INFO " not in line][-60:], sep="\n")
