"""Recoveries that take more than 60 s. A worker appends its events to files."""

from testbed.cluster import Cluster, Node
from testbed.network import limit_rate
from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until

#: `write_event("step", 3, 1)` appends the address of the machine to the file "step-3-1".
PROLOGUE = """
    import os, random, sys, time, tuplelog
    def write_event(*fields):
        with open("-".join(map(str, fields)), "a") as file:
            print(os.environ["TUPLELOG_SOURCE_IP"], file=file)
    process = tuplelog.open()
"""


def start_cluster(
    cluster: Cluster, server_count: int, agent_count: int, spare_count: int = 0
) -> Space:
    """Each agent has one slot. A later call adds agents."""
    counts = (
        f"--servers {server_count} --agents {agent_count} --slots 1 --spare-slots {spare_count}"
    )
    cluster.start(*counts.split(), "--", "--threads", "2")
    return Space(cluster, "job")


def wait_for_event(space: Space, name: str, timeout_seconds: float = 60) -> Node:
    """Returns the agent on which the event `name` occurred first."""
    ip = wait_until(lambda: space.read_lines(name), timeout_seconds)[0]
    return next(agent for agent in space.cluster.get_nodes("agent") if agent.ip == ip)


def test_throttled_worker_completes_its_call_in_time(cluster: Cluster, is_control: bool) -> None:
    """It reads 16 MiB at 1 Mbit/s, while another machine is free."""
    program = """
    process.put(("field", random.Random(1).randbytes(16 << 20)))
    write_event("put")
    while not os.path.exists("throttled"):
        time.sleep(0.1)
    process.read(("field", bytes))
    write_event("read")
    time.sleep(600)
    """
    space = start_cluster(cluster, 3, 1)
    space.submit_job(*create_command(PROLOGUE + program))
    agent = wait_for_event(space, "put")
    start_cluster(cluster, 3, 2)
    with limit_rate("dst", [] if is_control else [agent.ip], "1mbit", "bfifo limit 32kb"):
        cluster.directory.with_name("throttled").touch()
        assert poll_until(lambda: space.read_lines("read"), 60)
