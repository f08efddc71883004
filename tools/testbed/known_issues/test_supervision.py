"""Workers that start again although they have not crashed."""

import contextlib

import pytest

from testbed.cluster import Cluster
from testbed.known_issues.workers import RECOVERY_TIMEOUT_SECONDS, find_agent, start_cluster
from testbed.network import drop_packets, limit_rate
from testbed.processes import kill_processes
from testbed.regressions.scripts import create_arguments, write_file
from testbed.space import create_command
from testbed.waiting import poll_until, wait_until


@pytest.mark.parametrize("is_first_machine", [True, False])
def test_gang_that_succeeds_while_an_agent_is_down_runs_once(
    cluster: Cluster, is_control: bool, is_first_machine: bool
) -> None:
    script = """
    echo "$TUPLELOG_SOURCE_IP" >> starts
    wait_for_file end
    """
    space = start_cluster(cluster, "--agents 2 --slots 1", lease_seconds=15)
    space.submit_job(*create_arguments(space, "--stream-count 0 --machine-count 2", script))
    [first_ip] = wait_until(lambda: space.read_lines("starts"), 120)
    [other_ip] = {agent.ip for agent in cluster.get_nodes("agent")} - {first_ip}
    start_cluster(cluster, "--agents 3 --slots 1", lease_seconds=15)
    if not is_control:
        kill_processes([find_agent(cluster, first_ip if is_first_machine else other_ip).pid])
    write_file(space, "end", "")
    wait_until(lambda: space.get_job_state() == "finished", 2 * RECOVERY_TIMEOUT_SECONDS)
    assert space.read_lines("starts") == [first_ip]


def test_worker_stays_for_a_lease_after_the_last_call_of_any_stream(
    cluster: Cluster, is_control: bool
) -> None:
    """Stream 0 is cut off. Stream 1 continues for most of the lease, and then finishes."""
    lease_seconds = 15
    program = """
    import os, sys, time
    def write_time(name):
        with open(name, "a") as file:
            print(time.monotonic(), file=file)
    write_time("starts")
    index = int(os.fork() == 0)
    if index == 0:
        os.environ["TUPLELOG_SOURCE_IP"] = "127.255.0.1"
    import tuplelog
    with tuplelog.open(stream=index) as process:
        process.complete_restore()
        while process.incarnation > 1:
            time.sleep(1)
        while index == 0 or not os.path.exists("cut"):
            process.put(("step", index))
            write_time(f"calls-{index}")
            time.sleep(0.1)
        end_time = time.monotonic() + float(sys.argv[1])
        while time.monotonic() < end_time:
            process.put(("step", index))
            write_time("calls-1")
            time.sleep(0.1)
    """
    space = start_cluster(cluster, "--agents 2", lease_seconds)
    call_seconds = 0 if is_control else 0.8 * lease_seconds
    space.submit_job("--stream-count=2", *create_command(program, call_seconds))
    wait_until(lambda: space.read_lines("calls-0") and space.read_lines("calls-1"), 120)
    write_file(space, "cut", "")
    with drop_packets("ip saddr 127.255.0.1", "ip daddr 127.255.0.1"):
        restart_time = float(wait_until(lambda: space.read_lines("starts")[1:], 120)[0])
    assert restart_time - float(space.read_lines("calls-1")[-1]) >= 0.9 * lease_seconds


def test_inbound_queue_promotes_no_hot_standby(cluster: Cluster, is_control: bool) -> None:
    """The machine keeps sending to the servers, and the fault is shorter than the lease."""
    program = """
    import os, time, tuplelog
    with tuplelog.open() as process:
        for step in range(10**9):
            process.put(("x", step, bytes(1_500_000 if step % 10 == 9 else 10)))
            process.take(("x", step, bytes))
            if not process.is_replaying:
                print(os.environ["TUPLELOG_SOURCE_IP"], file=open("addresses", "a"), flush=True)
                time.sleep(0.1)
    """
    space = start_cluster(cluster, "--agents 3", lease_seconds=20)
    space.submit_job("--standby=hot", *create_command(program))
    wait_until(lambda: len(space.read_lines("addresses")) >= 60, 120)
    addresses = [space.read_lines("addresses")[-1]]
    initial_count = len(space.read_lines("addresses"))
    queue = limit_rate("dst", addresses, "2mbit", "bfifo limit 1m", 65536)
    with contextlib.nullcontext() if is_control else queue:
        assert not poll_until(
            lambda: set(space.read_lines("addresses")[initial_count:]) - set(addresses), 10
        )
