"""Compares the NetCDF files of a disturbed job with those of `plain.py`."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final

import h5netcdf
import pytest

EXAMPLE_DIRECTORY: Final = Path(__file__).parent
MEMBER_COUNT: Final = 3
CYCLE_COUNT: Final = 30


def run_command(*arguments: object) -> Any:
    command = ["tuplelog", "--json", *map(str, arguments)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        assert run_command("job", "list")[0]["state"] == "running"
        time.sleep(0.1)


@pytest.fixture
def cluster_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    directory = tmp_path / "cluster"
    monkeypatch.setenv("TUPLELOG_CLUSTER", str(directory / "client.toml"))
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    run_command("local", "start", "--dir", directory, "--agents", MEMBER_COUNT)
    yield directory
    run_command("local", "stop", "--dir", directory)


@pytest.fixture
def plain_run(tmp_path: Path, cluster_directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    arguments = [EXAMPLE_DIRECTORY / "plain.py", tmp_path / "expected", CYCLE_COUNT, MEMBER_COUNT]
    with subprocess.Popen([sys.executable, *map(str, arguments)]) as child:
        yield child
        child.kill()


def kill_machine(cluster_directory: Path, process_name: str) -> None:
    """Kill the agent of the process, and then every worker of that agent."""
    agent = run_command("process", "inspect", process_name)["agent"]
    nodes = json.loads((cluster_directory / "nodes.json").read_text())
    pids = [node["pid"] for node in nodes if node["name"] == agent]
    names = [row["name"] for row in run_command("process", "list") if row["agent"] == agent]
    pids += [run_command("process", "inspect", name)["pid"] for name in names]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def list_restored_starts() -> list[str]:
    """Return the process of each start that has read a restart file."""
    logs = run_command("job", "logs", "veros")
    return [log["process"] for log in logs if "restored cycle" in log["output"]]


def read_contents(path: Path) -> dict[str, object]:
    """Return the bits of each variable, and every attribute except the time of creation."""
    with h5netcdf.File(path) as file:
        contents: dict[str, object] = {**file.attrs, "date_created": None}
        for name, variable in file.variables.items():
            contents[name] = (variable.dimensions, repr(variable.attrs), variable[...].tobytes())
        return contents


@pytest.mark.timeout(1200)
def test_output_after_a_killed_machine_and_a_suspension_equals_that_of_a_plain_run(
    tmp_path: Path, cluster_directory: Path, plain_run: subprocess.Popen[bytes]
) -> None:
    actual_directory, expected_directory = tmp_path / "actual", tmp_path / "expected"
    worker = [sys.executable, EXAMPLE_DIRECTORY / "worker.py", actual_directory, CYCLE_COUNT]
    run_command("run", "--detach", "--space", "veros", "-n", MEMBER_COUNT, "--", *worker)

    wait_until(lambda: run_command("process", "inspect", "worker-1")["held_checkpoint_sequence"])
    kill_machine(cluster_directory, "worker-1")
    wait_until((actual_directory / f"member-1.{2 * CYCLE_COUNT // 3:04}.nc").exists)
    assert list_restored_starts() == ["worker-1"]
    job = run_command("job", "suspend", "veros")
    assert (job["state"], job["finished_count"]) == ("suspended", 0)
    run_command("job", "resume", "veros")
    assert run_command("job", "attach", "veros")["state"] == "finished"

    assert list_restored_starts() == ["worker-0", "worker-1", "worker-1", "worker-2"]
    causes = [row["cause"] for row in run_command("job", "events", "veros")]
    assert "its machine was silent for the lease" in causes
    assert plain_run.wait() == 0
    names = sorted(path.name for path in expected_directory.glob("*.nc"))
    assert len(names) == MEMBER_COUNT * CYCLE_COUNT
    assert sorted(path.name for path in actual_directory.glob("*.nc")) == names
    for name in names:
        actual, expected = (read_contents(tmp_path / run / name) for run in ("actual", "expected"))
        assert "temp" in expected
        assert [key for key in actual | expected if actual.get(key) != expected.get(key)] == []
