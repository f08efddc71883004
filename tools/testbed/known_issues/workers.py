"""Workers that run without an end, and append each new step to the file "steps"."""

import collections
from typing import NamedTuple

from testbed.cluster import Cluster, Node
from testbed.space import Space
from testbed.waiting import poll_until, wait_until

LEASE_SECONDS = 6
#: A recovery takes the lease and about 2 s.
RECOVERY_TIMEOUT_SECONDS = 30
#: A hot standby writes one step at the end of its replay.
MIN_STEP_COUNT = 5

#: The client has another source address than its agent, as with a data network.
PROGRAM = """
    import os, time
    agent_ip = os.environ["TUPLELOG_SOURCE_IP"]
    if "HAS_DATA_NETWORK" in os.environ:
        os.environ["TUPLELOG_SOURCE_IP"] = "127.255." + agent_ip.split(".", 2)[2]
    import tuplelog
    with tuplelog.open() as process:
        for step in range(int(process.restored_checkpoint or 0), 100_000):
            process.put(("step", process.name, step))
            process.take(("step", process.name, step))
            if not process.is_replaying:
                with open("steps", "a") as file:
                    print(process.name, process.incarnation, os.getpid(), agent_ip, file=file)
            time.sleep(0.1)
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % (step + 1))
"""


class Execution(NamedTuple):
    name: str
    incarnation: int
    pid: int
    agent_ip: str


def start_cluster(cluster: Cluster, options: str, lease_seconds: int = LEASE_SECONDS) -> Space:
    """`options` go to `local start`."""
    cluster.start(f"--lease={lease_seconds}s", *options.split(), "--", "--threads", "2")
    return Space(cluster, "job")


def find_agent(cluster: Cluster, ip: str) -> Node:
    return next(agent for agent in cluster.get_nodes("agent") if agent.ip == ip)


def get_execution(space: Space, name: str) -> Execution | None:
    """Returns the newest execution of `name` that has at least `MIN_STEP_COUNT` steps."""
    counts = collections.Counter(tuple(line.split()) for line in space.read_lines("steps"))
    executions = [
        Execution(name, int(incarnation), int(pid), ip)
        for (own_name, incarnation, pid, ip), count in counts.items()
        if own_name == name and count >= MIN_STEP_COUNT
    ]
    return max(executions, default=None)


def wait_for_execution(space: Space, name: str) -> Execution:
    return wait_until(lambda: get_execution(space, name), 120)


def poll_for_successor(space: Space, execution: Execution) -> bool:
    """Returns whether a later incarnation makes progress within `RECOVERY_TIMEOUT_SECONDS`."""
    return poll_until(
        lambda: wait_for_execution(space, execution.name).incarnation > execution.incarnation,
        RECOVERY_TIMEOUT_SECONDS,
    )
