"""Output files outlast a power loss, however the manual lets a program write them."""

import sys

import pytest

STEP_COUNT = 30
WORKER = f"""
import sys, time, uuid, tuplelog
from pathlib import Path
directory, method, gate = Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3])
def write_file(step):
    path, data = directory / str(step), bytes([step + 1]) * 100_000
    if method == "publish":
        process.create_staging_path(path).write_bytes(data)
        process.publish(path)
    else:
        temporary_path = directory / ("." + uuid.uuid4().hex)
        temporary_path.write_bytes(data)
        temporary_path.replace(path)
with tuplelog.open() as process:
    for step in range((process.restore_variables() or dict(step=0))["step"], {STEP_COUNT}):
        process.put(("step", step))
        if method != "after finish":
            write_file(step)
        if step == 15 and method == "rename":
            process.checkpoint(dict(step=step + 1), wait=True)
        if step == 20 and not gate.exists():
            gate.touch()
            time.sleep(600)
if method == "after finish":
    for step in range({STEP_COUNT}):
        write_file(step)
"""


def list_lost_steps(directory):
    contents = {path.name: path.read_bytes() for path in directory.glob("[0-9]*")}
    return [
        step for step in range(STEP_COUNT) if contents.get(str(step)) != bytes([step + 1]) * 100_000
    ]


def list_sync_options(directory, is_declared):
    return ["--env", f"TUPLELOG_SYNC_OUTPUT={directory}"] if is_declared else []


@pytest.mark.parametrize(
    ("method", "is_declared"), [("publish", False), ("rename", False), ("rename", True)]
)
def test_files_from_before_a_power_loss_are_complete(faulty_cluster, tmp_path, method, is_declared):
    directory, gate = faulty_cluster.create_directory("output"), tmp_path / "gate"
    command = [sys.executable, "-c", WORKER, directory, method, gate]
    options = list_sync_options(directory, is_declared)
    faulty_cluster.query_json("run", "--detach", "--space", "test", *options, "--", *command)
    faulty_cluster.wait_during_job(gate.exists)
    faulty_cluster.cut_power()
    last_durable_step = 20 if method == "publish" else 15
    assert min(list_lost_steps(directory)) > last_durable_step
    faulty_cluster.start()
    assert faulty_cluster.query_json("job", "attach", "test")["state"] == "finished"
    assert list_lost_steps(directory) == []


@pytest.mark.parametrize("is_declared", [False, True])
def test_files_of_a_finished_job_are_complete(faulty_cluster, tmp_path, is_declared):
    directory = faulty_cluster.create_directory("output")
    command = [sys.executable, "-c", WORKER, directory, "after finish", tmp_path]
    options = list_sync_options(directory, is_declared)
    faulty_cluster.query_json("run", "--space", "test", *options, "--", *command)
    faulty_cluster.cycle_power()
    assert list_lost_steps(directory) == []
