"""How far a replacement gets beside a worker whose machine is cut off for less than the lease."""

import time

import pytest

from testbed.cluster import Cluster
from testbed.network import drop_packets
from testbed.space import Space, create_command
from testbed.waiting import wait_until

LEASE_SECONDS = 10
PROGRAM = """
    import os, time, tuplelog
    def write_event(name):
        with open(name, "a") as file:
            print(os.environ["TUPLELOG_SOURCE_IP"], file=file)
    write_event("starts")
    try:
        process = tuplelog.open()
    finally:
        write_event("opens")
    with process:
        while not process.take(("stop",), timeout=0.2):
            write_event("steps")
"""


@pytest.mark.parametrize("option", ["--standby=cold", "--standby=warm", "--spares"])
def test_no_code_after_open_runs_beside_a_worker_with_a_lease(
    cluster: Cluster, option: str
) -> None:
    """The program is the child of a shell. A second cut lasts, and must move it."""
    cluster.start("--agents", "3", "--", "--threads", "2")
    space = Space(cluster, "job")
    space.submit_job(option, "--", "sh", "-c", '"$@"; exit $?', "sh", *create_command(PROGRAM)[1:])
    ip = wait_until(lambda: space.read_lines("steps"))[0]
    selectors = (f"ip saddr {ip}", f"ip daddr {ip}")
    time.sleep(5)
    with drop_packets(*selectors):
        time.sleep(LEASE_SECONDS - 3)
    time.sleep(LEASE_SECONDS)
    assert space.read_lines("opens") == [ip]
    assert (space.read_lines("starts") == [ip]) == (option == "--standby=cold")

    with drop_packets(*selectors):
        cut_time = time.monotonic()
        wait_until(lambda: len(space.read_lines("opens")) == 2)
        # The last heartbeat can precede the cut by 200 ms.
        assert time.monotonic() - cut_time >= LEASE_SECONDS - 0.5
    with space.open() as process:
        process.put(("stop",))
    space.wait_for_job()
