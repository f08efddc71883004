"""Compares the output files of a disturbed MPI ensemble with those of an undisturbed one.

pkg-config must find the Fortran client.
"""

import hashlib
import shlex
import subprocess
from pathlib import Path

import pytest

EXAMPLE_DIRECTORY = Path(__file__).parent
MEMBER_COUNT, RANK_COUNT = 2, 2
STEP_COUNT, EXTENT, STEPS_PER_FILE = 12_000, 200, 100
FILE_COUNT = MEMBER_COUNT * RANK_COUNT * STEP_COUNT // STEPS_PER_FILE


@pytest.fixture
def program(tmp_path):
    sources = [EXAMPLE_DIRECTORY / name for name in ["model.f90", "stencil_member.f90"]]
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "tuplelog-fortran"], text=True
    )
    command = ["mpifort", *sources, "-o", "member", *shlex.split(flags)]
    subprocess.run(command, cwd=tmp_path, check=True)
    return tmp_path / "member"


def start_job(cluster, program, space, machine_count):
    directory = cluster.create_directory(space)
    options = ["--detach", "--space", space, "-n", MEMBER_COUNT, "--stream-count", RANK_COUNT]
    options += ["--machine-count", machine_count]
    command = ["mpiexec", "-n", RANK_COUNT, program, STEP_COUNT, EXTENT, directory]
    cluster.query_json("run", *options, "--", *command)
    return directory


def hash_files(directory):
    return {path.name: hashlib.sha256(path.read_bytes()).digest() for path in directory.iterdir()}


@pytest.mark.timeout(600)
@pytest.mark.parametrize("machine_count", [1, RANK_COUNT])
def test_output_after_a_rack_loss_and_a_power_loss_equals_that_of_an_undisturbed_run(
    program, faulty_cluster, machine_count
):
    cluster, query_json = faulty_cluster, faulty_cluster.query_json
    directory = start_job(cluster, program, "actual", machine_count)

    def count_files():
        return len(list(directory.glob("field.*")))

    def wait_for_further_files():
        expected_count = count_files() + 10 * MEMBER_COUNT * RANK_COUNT
        cluster.wait_during_job(lambda: count_files() >= expected_count)

    cluster.wait_during_job(
        lambda: query_json("process", "inspect", "worker-1")["held_checkpoint_sequence"]
    )
    members = [query_json("process", "inspect", name) for name in ["worker-0", "worker-1"]]
    # The gangs share one of the three agents, or two if the third was suspected at their start.
    is_shared = machine_count > 1 and members[1]["agent"] in (
        members[0]["agent"],
        members[0]["further_agents"],
    )
    cluster.kill_rack_of("worker-1")
    wait_for_further_files()
    expected_incarnations = {"worker-0": 1 + is_shared, "worker-1": 2}
    assert cluster.get_incarnations("actual") == expected_incarnations, query_json(
        "job", "events", "actual"
    )
    cluster.cycle_power()
    assert count_files() < FILE_COUNT
    assert query_json("job", "attach", "actual")["state"] == "finished"

    expected_directory = start_job(cluster, program, "expected", machine_count)
    assert query_json("job", "attach", "expected")["restart_count"] == 0
    expected = hash_files(expected_directory)
    assert len(expected) == FILE_COUNT
    # The members converge, but each step of each rank has other contents.
    assert len(set(expected.values())) > FILE_COUNT // MEMBER_COUNT
    assert hash_files(directory) == expected
