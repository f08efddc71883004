"""Only a live program renews its lease, and every other state of a worker has a deadline."""

import ctypes
import json
import re
import signal
import sys
import textwrap
import time
from typing import Any

import psutil
import pytest

from testbed.cluster import Cluster
from testbed.known_issues.workers import (
    LEASE_SECONDS,
    PROGRAM,
    RECOVERY_TIMEOUT_SECONDS,
    find_agent,
    poll_for_successor,
    start_cluster,
    wait_for_execution,
)
from testbed.network import drop_packets
from testbed.processes import kill_processes, pause_processes, send_signal
from testbed.regressions.scripts import create_arguments, write_file
from testbed.space import create_command
from testbed.waiting import wait_until

PTRACE_ATTACH = 16
WAITING_SCRIPT = """
echo "$TUPLELOG_SOURCE_IP $PPID" >> starts
wait_for_file end
"""


def get_process(cluster: Cluster, name: str) -> dict[str, Any]:
    return dict(next(row for row in cluster.query_json("process", "list") if row["name"] == name))


def wait_for_standby_start(cluster: Cluster) -> None:
    """Reads the logs, because a poll could miss the few seconds of the standby of a live worker."""
    paths = list((cluster.directory / "logs").glob("server-*"))
    wait_until(lambda: any(re.search("started_count=[1-9]", path.read_text()) for path in paths))


def test_worker_resumes_after_the_agent_of_its_warm_standby_dies(cluster: Cluster) -> None:
    """That agent must die in the second half of the lease of the lost machine."""
    lease_seconds = 12
    space = start_cluster(cluster, "--agents 4 --slots 1", lease_seconds)
    space.submit_job("-n", "4", "--standby=warm", *create_command(PROGRAM))
    execution, *_ = [wait_for_execution(space, f"worker-{rank}") for rank in range(4)]
    fault_time = time.monotonic() + 0.75 * lease_seconds
    find_agent(cluster, execution.agent_ip).kill_machine()
    wait_for_standby_start(cluster)
    row = get_process(cluster, "worker-0")
    # A late poll finds the standby activated.
    name = row["standby_agent"] or row["agent"]
    time.sleep(max(0, fault_time - time.monotonic()))
    kill_processes(agent.pid for agent in cluster.get_nodes("agent") if agent.name == name)
    assert poll_for_successor(space, execution)


@pytest.mark.parametrize("delay_seconds", [0, 3, LEASE_SECONDS])
def test_hot_standby_is_promoted_beside_a_live_worker_of_a_silent_agent(
    cluster: Cluster, delay_seconds: int
) -> None:
    space = start_cluster(cluster, "--agents 3 --slots 2 --spare-slots 2")
    options = ["-n", "6", "--standby=hot", "--env", "HAS_DATA_NETWORK=1"]
    space.submit_job(*options, *create_command(PROGRAM))
    execution, *_ = [wait_for_execution(space, f"worker-{rank}") for rank in range(6)]
    with drop_packets(f"ip saddr {execution.agent_ip}", f"ip daddr {execution.agent_ip}"):
        wait_for_standby_start(cluster)
        time.sleep(delay_seconds)
        kill_processes([execution.pid])
        assert poll_for_successor(space, execution)


@pytest.mark.parametrize(
    ("lease_seconds", "delay_seconds"), [(LEASE_SECONDS, 2 * LEASE_SECONDS), (10, 0)]
)
def test_standby_of_a_live_worker_yields_its_slot_to_a_crashed_worker(
    cluster: Cluster, lease_seconds: int, delay_seconds: int
) -> None:
    space = start_cluster(cluster, "--agents 3 --slots 1 --spare-slots 1", lease_seconds)
    space.submit_job("-n", "3", "--env", "HAS_DATA_NETWORK=1", *create_command(PROGRAM))
    survivor, *others = [wait_for_execution(space, f"worker-{rank}") for rank in range(3)]
    with drop_packets(f"ip saddr {survivor.agent_ip}", f"ip daddr {survivor.agent_ip}"):
        wait_for_standby_start(cluster)
        name = get_process(cluster, survivor.name)["standby_agent"]
        time.sleep(delay_seconds)
        wait_until(lambda: not all(agent["up"] for agent in cluster.get_status()["agents"]))
        victim = next(own for own in others if find_agent(cluster, own.agent_ip).name != name)
        find_agent(cluster, victim.agent_ip).kill_machine()
        assert poll_for_successor(space, victim)


def test_resumed_worker_is_verified_in_the_slot_of_another_shape(cluster: Cluster) -> None:
    """Three independent workers are resumed on two slots."""
    program = """
    import os, time, tuplelog
    with tuplelog.open() as process:
        process.put(("opened", process.name))
        open(process.name, "w").close()
        while not os.path.exists("end"):
            time.sleep(0.1)
        process.put(("result", process.name))
    """
    space = start_cluster(cluster, "--agents 3 --slots 1", lease_seconds=15)
    command = json.dumps([sys.executable, "-c", textwrap.dedent(program)])
    job = f"""
        [[group]]
        name = "member"
        count = 2
        command = {command}
        [[group]]
        name = "analysis"
        command = {command}
        memory = "1GB"
    """
    space.submit_job(str(write_file(space, "job.toml", job)))
    for name in ("member-0", "member-1", "analysis-0"):
        wait_until((cluster.working_directory / name).exists, 120)
    space.control_job("suspend", "--timeout", "0s")
    cluster.get_nodes("agent")[2].kill_machine()
    wait_until(lambda: sum(agent["up"] for agent in cluster.get_status()["agents"]) == 2)
    write_file(space, "end", "")
    space.control_job("resume")
    assert space.wait_for_job_end(RECOVERY_TIMEOUT_SECONDS) == "finished"


@pytest.mark.parametrize("is_adopted", [False, True])
def test_killed_worker_resumes_while_its_shim_is_paused(cluster: Cluster, is_adopted: bool) -> None:
    space = start_cluster(cluster, "--agents 2", lease_seconds=15)
    space.submit_job(*create_command(PROGRAM))
    execution = wait_for_execution(space, "worker-0")
    if is_adopted:
        kill_processes([find_agent(cluster, execution.agent_ip).pid])
        cluster.start()
    send_signal([psutil.Process(execution.pid).ppid()], signal.SIGSTOP)
    kill_processes([execution.pid])
    assert poll_for_successor(space, execution)


def test_killed_worker_resumes_while_a_debugger_has_its_shim(cluster: Cluster) -> None:
    space = start_cluster(cluster, "--agents 2", lease_seconds=15)
    space.submit_job(*create_command(PROGRAM))
    execution = wait_for_execution(space, "worker-0")
    shim = psutil.Process(execution.pid).parent()
    assert shim
    if ctypes.CDLL(None).ptrace(PTRACE_ATTACH, shim.pid, None, None) != 0:
        pytest.skip("ptrace is not permitted")
    wait_until(lambda: shim.status() == psutil.STATUS_TRACING_STOP)
    kill_processes([execution.pid])
    assert poll_for_successor(space, execution)


def test_worker_that_succeeds_while_its_shim_is_paused_runs_once(cluster: Cluster) -> None:
    space = start_cluster(cluster, "--agents 2", lease_seconds=15)
    space.submit_job(*create_arguments(space, "--stream-count 0", WAITING_SCRIPT))
    [start] = wait_until(lambda: space.read_lines("starts"), 120)
    send_signal([int(start.split()[1])], signal.SIGSTOP)
    write_file(space, "end", "")
    assert space.wait_for_job_end(RECOVERY_TIMEOUT_SECONDS) == "finished"
    assert space.read_lines("starts") == [start]


@pytest.mark.parametrize("fault", ["kill", "pause", "second kill"])
def test_worker_that_succeeds_while_its_agent_is_down_runs_once(
    cluster: Cluster, fault: str
) -> None:
    space = start_cluster(cluster, "--agents 2", lease_seconds=15)
    space.submit_job(*create_arguments(space, "--stream-count 0", WAITING_SCRIPT))
    [start] = wait_until(lambda: space.read_lines("starts"), 120)
    ip, shim_pid = start.split()
    if fault == "second kill":
        kill_processes([find_agent(cluster, ip).pid])
        cluster.start()
    agent_pid = find_agent(cluster, ip).pid
    with pause_processes([agent_pid]):
        if fault != "pause":
            kill_processes([agent_pid])
        if fault != "kill":
            # Only the watchdog shows these faults, and its expiry starts a thread.
            wait_until(lambda: psutil.Process(int(shim_pid)).num_threads() > 1)
        write_file(space, "end", "")
        assert space.wait_for_job_end(RECOVERY_TIMEOUT_SECONDS) == "finished"
    cluster.start()
    records = find_agent(cluster, ip).data_directory / "workers"
    wait_until(lambda: not list(records.iterdir()))
    assert (space.get_job_state(), space.read_lines("starts")) == ("finished", [start])


def test_success_keeps_its_lease_while_a_filter_writes_and_the_agent_dies(cluster: Cluster) -> None:
    script = """
    echo "$TUPLELOG_SOURCE_IP" >> starts
    exec > >(python3 -c 'import sys, time; sys.stdin.read(); open("exited", "w"); time.sleep(12)')
    """
    space = start_cluster(cluster, "--agents 2")
    space.submit_job(*create_arguments(space, "--stream-count 0", script))
    wait_until((cluster.working_directory / "exited").exists, 120)
    [ip] = space.read_lines("starts")
    kill_processes([find_agent(cluster, ip).pid])
    assert space.wait_for_job_end(RECOVERY_TIMEOUT_SECONDS) == "finished"
    assert space.read_lines("starts") == [ip]
