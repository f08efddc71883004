"""Successors that restore an older checkpoint than the last one, and so replay for longer."""

import contextlib
import os
from pathlib import Path

from testbed.cluster import Cluster, Node
from testbed.known_issues.workers import find_agent, start_cluster
from testbed.processes import pause_processes
from testbed.space import Space, create_command
from testbed.waiting import wait_until


def has_copy(agent: Node) -> bool:
    paths = Path(f"/proc/{agent.pid}/fd").iterdir()
    return any("tuplelog-checkpoint" in os.path.realpath(path) for path in paths)


def test_successor_restores_the_checkpoint_of_a_paused_holder(
    cluster: Cluster, is_control: bool
) -> None:
    """The holders stay paused until the successor has opened, except in the control."""
    program = """
    import os, tuplelog
    with tuplelog.open() as process:
        length = len(process.restored_checkpoint or "")
        print(os.environ["TUPLELOG_SOURCE_IP"], length, file=open("opens", "a"), flush=True)
        if process.restored_checkpoint is None:
            process.put(("step", 1))
            process.checkpoint(bytes(3_200_000))
        process.take(("end",))
    """
    space = start_cluster(cluster, "--agents 6")
    space.submit_job("--replay-budget", "1h", *create_command(program))
    own_agent = find_agent(cluster, wait_until(lambda: space.read_lines("opens"))[0].split()[0])
    wait_until(lambda: cluster.inspect_process("worker-0")["held_checkpoint_sequence"] == 1)
    holders = [
        agent for agent in cluster.get_nodes("agent") if agent != own_agent and has_copy(agent)
    ]
    with pause_processes([] if is_control else [agent.pid for agent in holders]):
        own_agent.kill_machine()
        [line] = wait_until(lambda: space.read_lines("opens")[1:], 90)
    assert line.split()[1] == "3200000"


def test_checkpoint_that_a_replay_waits_for_survives_a_crash(
    space: Space, is_control: bool
) -> None:
    """The control makes a new call before the crash."""
    with contextlib.closing(space.open()) as process:
        process.put(("step", 1))
        process.put(("step", 2))
    with contextlib.closing(space.open()) as process:
        process.put(("step", 1))
        process.checkpoint(b"1", wait=True)
        if is_control:
            process.put(("step", 2))
            process.put(("step", 3))
    with contextlib.closing(space.open()) as process:
        assert process.restored_checkpoint == b"1"
