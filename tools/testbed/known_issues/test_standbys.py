"""Standbys that prevent a recovery."""

import time
from typing import Any

import pytest

from testbed.cluster import Cluster
from testbed.known_issues.workers import (
    LEASE_SECONDS,
    PROGRAM,
    find_agent,
    poll_for_successor,
    start_cluster,
    wait_for_execution,
)
from testbed.network import drop_packets
from testbed.processes import kill_processes
from testbed.space import create_command
from testbed.waiting import poll_until


def get_process(cluster: Cluster, name: str) -> dict[str, Any]:
    return dict(next(row for row in cluster.query_json("process", "list") if row["name"] == name))


def wait_for_standby(cluster: Cluster, name: str) -> str:
    """Returns the name of the agent of the standby."""
    if not (agent := poll_until(lambda: get_process(cluster, name)["standby_agent"], 30)):
        pytest.skip(f"no poll saw a standby of {name}")
    return str(agent)


def test_worker_resumes_after_the_agent_of_its_warm_standby_dies(
    cluster: Cluster, is_control: bool
) -> None:
    """That agent must die in the second half of the lease of the lost machine."""
    lease_seconds = 12
    space = start_cluster(cluster, "--agents 4 --slots 1", lease_seconds)
    standby = "cold" if is_control else "warm"
    space.submit_job("-n", "4", f"--standby={standby}", *create_command(PROGRAM))
    execution, *_ = [wait_for_execution(space, f"worker-{rank}") for rank in range(4)]
    fault_time = time.monotonic() + 0.75 * lease_seconds
    find_agent(cluster, execution.agent_ip).kill_machine()
    agent_name = wait_for_standby(cluster, "worker-0")
    time.sleep(max(0, fault_time - time.monotonic()))
    kill_processes(agent.pid for agent in cluster.get_nodes("agent") if agent.name == agent_name)
    assert poll_for_successor(space, execution)


def test_hot_standby_is_promoted_beside_a_live_worker_of_a_silent_agent(
    cluster: Cluster, is_control: bool
) -> None:
    space = start_cluster(cluster, "--agents 3 --slots 2 --spare-slots 2")
    options = ["-n", "6", "--standby=cold" if is_control else "--standby=hot"]
    space.submit_job(*options, "--env", "HAS_DATA_NETWORK=1", *create_command(PROGRAM))
    execution, *_ = [wait_for_execution(space, f"worker-{rank}") for rank in range(6)]
    with drop_packets(f"ip saddr {execution.agent_ip}", f"ip daddr {execution.agent_ip}"):
        wait_for_standby(cluster, execution.name)
        time.sleep(3)
        kill_processes([execution.pid])
        assert poll_for_successor(space, execution)


def test_standby_of_a_live_worker_yields_its_slot_to_a_crashed_worker(
    cluster: Cluster, is_control: bool
) -> None:
    """The control kills the first agent, instead of dropping its packets."""
    space = start_cluster(cluster, "--agents 3 --slots 1 --spare-slots 1")
    space.submit_job("-n", "3", "--env", "HAS_DATA_NETWORK=1", *create_command(PROGRAM))
    survivor, *others = [wait_for_execution(space, f"worker-{rank}") for rank in range(3)]
    agent = find_agent(cluster, survivor.agent_ip)
    with drop_packets(*([] if is_control else [f"ip saddr {agent.ip}", f"ip daddr {agent.ip}"])):
        if is_control:
            kill_processes([agent.pid])
        standby_agent = None if is_control else wait_for_standby(cluster, survivor.name)
        time.sleep(2 * LEASE_SECONDS)
        victims = [e for e in others if find_agent(cluster, e.agent_ip).name != standby_agent]
        if not victims:
            pytest.skip("a worker has moved to the agent of the standby")
        find_agent(cluster, victims[0].agent_ip).kill_machine()
        assert poll_for_successor(space, victims[0])
