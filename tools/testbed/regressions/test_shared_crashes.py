"""Crashes from which the other members have recovered prevent no retirement."""

from testbed.cluster import Cluster
from testbed.known_issues.workers import start_cluster
from testbed.regressions.scripts import write_file
from testbed.space import create_command
from testbed.waiting import wait_until

PROGRAM = """
import os, sys, time, tuplelog
with tuplelog.open() as process:
    path = f"crashes-{process.rank}"
    if (os.path.getsize(path) if os.path.exists(path) else 0) < int(sys.argv[1]):
        with open(path, "a") as file:
            file.write("x")
        raise OSError("the license server is unreachable")
    for step in range(int(process.restored_checkpoint or 0), 100_000):
        process.put(("step", process.rank, step))
        if process.rank == 0 and step == 20:
            while not os.path.exists("overflow"):
                time.sleep(0.1)
            raise FloatingPointError()
        if process.is_checkpoint_due():
            process.checkpoint(b"%d" % (step + 1))
        if step == 19:
            with open("healthy", "a") as file:
                print(process.rank, file=file)
        time.sleep(0.1)
"""


def test_failing_member_is_retired_after_an_earlier_shared_outage(cluster: Cluster) -> None:
    space = start_cluster(cluster, "--agents 2 --slots 4", lease_seconds=15)
    options = ["-n", "4", "--min-count", "2", "--on-failure", "retire"]
    space.submit_job(*options, *create_command(PROGRAM, 3))
    wait_until(lambda: len(space.read_lines("healthy")) == 4, 120)
    write_file(space, "overflow", "")

    def get_outcome() -> tuple[str, int]:
        [job] = cluster.query_json("job", "list")
        return job["state"], job["retired_count"]

    wait_until(lambda: get_outcome() not in [("running", 0), ("suspending", 0)], 120)
    assert get_outcome() == ("running", 1), space.control_job("events")
