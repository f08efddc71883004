"""Compares the NetCDF files of a disturbed job with those of `plain.py`."""

import subprocess
import sys
from pathlib import Path

import h5netcdf
import pytest

EXAMPLE_DIRECTORY = Path(__file__).parent
MEMBER_COUNT = 3
CYCLE_COUNT = 30


@pytest.fixture
def plain_run(tmp_path, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    arguments = [EXAMPLE_DIRECTORY / "plain.py", tmp_path / "expected", CYCLE_COUNT, MEMBER_COUNT]
    with subprocess.Popen([sys.executable, *map(str, arguments)]) as child:
        yield child
        child.kill()


def list_restored_starts(cluster):
    """Return the process of each start that has read a restart file."""
    logs = cluster.query_json("job", "logs", "veros")
    return [log["process"] for log in logs if "restored cycle" in log["output"]]


def read_contents(path: Path) -> dict[str, object]:
    """Return the bits of each variable, and every attribute except the time of creation."""
    with h5netcdf.File(path) as file:
        contents: dict[str, object] = {**file.attrs, "date_created": None}
        for name, variable in file.variables.items():
            contents[name] = (variable.dimensions, repr(variable.attrs), variable[...].tobytes())
        return contents


@pytest.mark.timeout(1200)
def test_output_after_a_rack_loss_a_suspension_and_a_power_loss_equals_that_of_a_plain_run(
    tmp_path, plain_run, faulty_cluster
):
    cluster, query_json = faulty_cluster, faulty_cluster.query_json
    actual_directory, expected_directory = cluster.create_directory("actual"), tmp_path / "expected"
    worker = [sys.executable, EXAMPLE_DIRECTORY / "worker.py", actual_directory, CYCLE_COUNT]
    query_json("run", "--detach", "--space", "veros", "-n", MEMBER_COUNT, "--", *worker)

    cluster.wait_during_job(
        lambda: query_json("process", "inspect", "worker-1")["held_checkpoint_sequence"]
    )
    cluster.kill_rack_of("worker-1")
    cluster.wait_during_job((actual_directory / f"member-1.{CYCLE_COUNT // 2:04}.nc").exists)
    assert cluster.get_incarnations("veros") == {"worker-0": 1, "worker-1": 2, "worker-2": 1}
    assert list_restored_starts(cluster) == ["worker-1"]
    job = query_json("job", "suspend", "veros")
    assert (job["state"], job["finished_count"]) == ("suspended", 0)
    query_json("job", "resume", "veros")
    cluster.wait_during_job((actual_directory / f"member-1.{CYCLE_COUNT - 5:04}.nc").exists)
    cluster.cycle_power()
    assert query_json("job", "attach", "veros")["state"] == "finished"

    assert cluster.get_incarnations("veros") == {"worker-0": 3, "worker-1": 4, "worker-2": 3}
    assert plain_run.wait() == 0
    names = sorted(path.name for path in expected_directory.iterdir())
    assert len(names) == MEMBER_COUNT * CYCLE_COUNT
    assert sorted(path.name for path in actual_directory.iterdir()) == names
    for name in names:
        actual, expected = (
            read_contents(run / name) for run in (actual_directory, expected_directory)
        )
        assert "temp" in expected
        assert [key for key in actual | expected if actual.get(key) != expected.get(key)] == []
