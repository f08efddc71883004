"""Recoveries that take more than 60 s. A worker appends its events to files."""

import time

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


def test_checkpoint_behind_a_slow_link_is_restored_in_time(
    cluster: Cluster, is_control: bool
) -> None:
    """The successor gets a checkpoint of 16 MiB at 2 Mbit/s."""
    program = """
    if process.restored_checkpoint is None:
        process.checkpoint(os.urandom(16 << 20), wait=True)
        write_event("checkpoint")
    else:
        write_event("restore")
    time.sleep(600)
    """
    space = start_cluster(cluster, 1, 1)
    space.submit_job(*create_command(PROLOGUE + program))
    agent = wait_for_event(space, "checkpoint")
    successor = start_cluster(cluster, 1, 2).cluster.get_nodes("agent")[1]
    with limit_rate("dst", [] if is_control else [successor.ip], "2mbit", "bfifo limit 128kb"):
        agent.kill_machine()
        assert poll_until(lambda: space.read_lines("restore"), 60)


def test_second_crash_on_a_slow_link_is_recovered_in_time(
    cluster: Cluster, is_control: bool
) -> None:
    """Machines send at 2 Mbit/s. One is lost after 35 s, and the next 20 s into the replay."""
    program = """
    write_event("open", process.incarnation)
    state = os.urandom(16 << 20)
    for step in range(int.from_bytes((process.restored_checkpoint or b"")[:4], "little"), 600):
        process.put(("step", step))
        if not process.is_replaying:
            write_event("step", step)
            write_event("progress", process.incarnation)
        time.sleep(1)
        if process.is_checkpoint_due():
            process.checkpoint((step + 1).to_bytes(4, "little") + state)
    """
    space = start_cluster(cluster, 1, 4)
    ips = [] if is_control else [agent.ip for agent in cluster.get_nodes("agent")]
    with limit_rate("src", ips, "2mbit", "bfifo limit 32kb"):
        space.submit_job(*create_command(PROLOGUE + program))
        wait_for_event(space, "step-35", 90).kill_machine()
        deadline = time.monotonic() + 60
        successor = wait_for_event(space, "open-2", 40)
        if not poll_until(lambda: space.read_lines("progress-2"), 20):
            successor.kill_machine()
            assert poll_until(lambda: space.read_lines("progress-3"), deadline - time.monotonic())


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
