"""A job that continues from a backup starts no worker from the final state of its original."""

import shutil

from testbed.cluster import Cluster
from testbed.space import Space

SCRIPT = """
    echo started
    until [ -e go ]; do sleep 0.1; done
    path=member-$TUPLELOG_RANK/day
    echo $(($(cat $path) + 3)) > $path
    tuplelog tuple put result "$TUPLELOG_RANK" "$(cat $path)"
"""
COMMAND = [
    "sh",
    "-c",
    'exec tuplelog exec --state-dir member-$TUPLELOG_RANK -- sh -ec "$0"',
    SCRIPT,
]


def create_initial_states(cluster: Cluster) -> None:
    for rank in range(2):
        (directory := cluster.working_directory / f"member-{rank}").mkdir()
        (directory / "day").write_text("0")


def repeat_job_from_backup(cluster: Cluster, command: list[str], slot_count: int) -> Space:
    """Two members each add 3 to their `day`. With one slot, the backup precedes the second."""
    root, space = cluster.working_directory, Space(cluster, "ocean")
    cluster.start("--servers", "1", "--agents", "1", "--slots", str(slot_count))
    create_initial_states(cluster)
    space.submit_job("-n", "2", "--max-failures", "2", "--", *command)
    space.wait_for_output("started", slot_count)
    space.control_job("suspend", "--timeout", "0s")
    cluster.stop()
    cluster.run_checked("backup", "--dir", "cluster", "backup")
    (root / "go").touch()
    cluster.start()
    space.control_job("resume")
    space.wait_for_job()
    cluster.stop()
    shutil.rmtree(cluster.directory)
    cluster.run_checked("restore", "backup", "--dir", "cluster")
    cluster.run_checked("local", "start", "--dir", "cluster")
    space.control_job("resume")
    return space


def test_restored_job_refuses_the_final_state_of_its_original(cluster: Cluster) -> None:
    space = repeat_job_from_backup(cluster, COMMAND, 1)
    space.wait_for_output("has run it since the backup", 1)
    # The worker is retried, as after any error of its setup.
    (cluster.working_directory / "member-1/day").write_text("0")
    (cluster.working_directory / ".member-1.tuplelog-owner").unlink()
    space.wait_for_job()
    assert sorted(space.read_all(("result", int, int))) == [("result", 0, 3), ("result", 1, 3)]


def test_new_cluster_continues_from_a_final_state_with_the_same_names(cluster: Cluster) -> None:
    """Also if the owner files have been copied since the submission."""
    create_initial_states(cluster)
    (cluster.working_directory / "go").touch()
    wrapper = ["sh", "-c", 'touch -c .member-$TUPLELOG_RANK.tuplelog-owner; exec "$@"', "sh"]
    for day, prefix in ((3, []), (6, []), (9, wrapper)):
        shutil.rmtree(cluster.directory, ignore_errors=True)
        cluster.start("--servers", "1", "--agents", "1", "--slots", "2")
        space = Space(cluster, "ocean")
        space.run_job("-n", "2", "--max-failures", "1", "--", *prefix, *COMMAND)
        assert len(space.read_all(("result", int, day))) == 2
        cluster.stop()
