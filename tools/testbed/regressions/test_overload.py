"""More traffic than links and disks carry. The tests count bytes, elections and restarts."""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tuplelog
from testbed.cluster import Cluster
from testbed.network import drop_packets, run_shell
from testbed.processes import kill_processes, send_signal
from testbed.space import MIB, Space, create_command, fork_client
from testbed.waiting import wait_until

#: The source address of a client without `TUPLELOG_SOURCE_IP`.
CLIENT_IP = "127.0.0.1"
#: Includes the 5% that the headers of 1,500-byte packets take.
MAX_BYTE_RATIO = 1.2
SMALL_TUPLE_BYTES = 16_000


@contextlib.contextmanager
def cap_links(ips: Iterable[str], rate: str, direction: str = "dst") -> Iterator[Callable[[], int]]:
    """Gives each of `ips` its own link, by default inbound. Yields a counter of their bytes."""
    run_shell("ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb")
    for number, ip in enumerate(ips, 1):
        run_shell(f"""
            tc class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1500
            tc qdisc add dev lo parent 1:{number} bfifo limit 1mb
            tc filter add dev lo parent 1: u32 match ip {direction} {ip} flowid 1:{number}
        """)

    def sum_bytes() -> int:
        queues = json.loads(subprocess.check_output(["tc", "-j", "-s", "qdisc", "show"]))
        return sum(queue["bytes"] for queue in queues if queue["kind"] == "bfifo")

    try:
        yield sum_bytes
    finally:
        run_shell("tc qdisc delete dev lo root; ip link set lo mtu 65536")


def start_cluster(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, *options: str, cache_size: str = "128MiB"
) -> Space:
    monkeypatch.setenv("TUPLELOG_LOG", "info,tuplelog_server::engine=debug")
    cluster.start(*options, "--", "--threads", "2", "--cache-size", cache_size)
    cluster.wait_until_healthy()
    return Space(cluster, "overload")


def count_log_lines(cluster: Cluster, text: str) -> int:
    return sum(path.read_text().count(text) for path in cluster.directory.glob("logs/server-*.log"))


def run_together(
    space: Space, count: int, call: Callable[[tuplelog.Process, int], object], prefix: str = "rank"
) -> None:
    """Starts `call` in `count` open processes at the same time."""
    barrier = threading.Barrier(count)

    def run_process(rank: int) -> None:
        with space.open(f"{prefix}-{rank}", deadline=120) as process:
            barrier.wait(120)
            call(process, rank)

    with ThreadPoolExecutor(count) as executor:
        list(executor.map(run_process, range(count)))


@pytest.mark.parametrize("tuple_bytes", [4_000_000, SMALL_TUPLE_BYTES])
def test_burst_of_puts_is_sent_once_and_keeps_the_leaders(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tuple_bytes: int
) -> None:
    """Each of 32 processes puts 4 MB. The links carry that in 11 s."""
    space, payload = start_cluster(cluster, monkeypatch), os.urandom(tuple_bytes)
    process_count, tuple_count = 32, 4_000_000 // tuple_bytes
    first_count = count_log_lines(cluster, "leadership ended")

    with cap_links([node.ip for node in cluster.get_nodes("server")], "100mbit") as sum_bytes:
        run_together(
            space,
            process_count,
            lambda process, rank: process.put_many([("field", rank, payload)] * tuple_count),
        )
        wait_until(lambda: cluster.get_status()["under_replicated_shard_count"] == 0)
        byte_ratio = sum_bytes() / (3 * process_count * 4_000_000)

    assert byte_ratio <= MAX_BYTE_RATIO
    # None ends on an idle machine. A server that lacks a processor for 600 ms loses a third.
    lost_count = count_log_lines(cluster, "leadership ended") - first_count
    assert lost_count < len(cluster.get_status()["shards"]) / 2
    wait_until(lambda: cluster.get_status()["tuple_count"] == process_count * tuple_count)


def put_fields(space: Space, count: int) -> None:
    with space.open("producer") as process:
        process.put_many([("field", key, bytes(SMALL_TUPLE_BYTES)) for key in range(count)])


def test_replay_downloads_its_tuples_once(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    space, tuple_count = start_cluster(cluster, monkeypatch), 1500
    put_fields(space, tuple_count)

    def read_fields() -> tuplelog.Process:
        process = space.open("reader", deadline=120)
        for key in range(tuple_count):
            process.read(("field", key, bytes))
        return process

    read_fields().close()
    with cap_links([CLIENT_IP], "30mbit") as sum_bytes:
        read_fields().close()
        assert sum_bytes() <= MAX_BYTE_RATIO * tuple_count * SMALL_TUPLE_BYTES


@contextlib.contextmanager
def run_slow_machines(
    space: Space,
    direction: str,
    machine_count: int,
    process_count: int,
    rate: str,
    call: Callable[[tuplelog.Process, int], object],
) -> Iterator[Callable[[], int]]:
    """Runs `call` in processes of machines that share one link. Yields as `cap_links` does."""

    def run_machine(number: int) -> None:
        os.environ["TUPLELOG_SOURCE_IP"] = f"127.0.9.{number + 1}"
        run_together(space, process_count // machine_count, call, f"machine-{number}")

    with cap_links(["127.0.9.0/24"], rate, direction) as sum_bytes, contextlib.ExitStack() as stack:
        for number in range(machine_count):
            stack.enter_context(fork_client(run_machine, number))
        yield sum_bytes


def measure_peak_bytes(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * 1024


def test_simultaneous_readers_share_one_budget_of_replies(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """64 processes each read 24 MB, or 1.5 GB in all."""
    space, tuple_count = start_cluster(cluster, monkeypatch, "--servers", "1"), 1500
    put_fields(space, tuple_count)
    pid = cluster.get_nodes("server")[0].pid
    first_bytes = measure_peak_bytes(pid)
    expected = [("field", key, bytes(SMALL_TUPLE_BYTES)) for key in range(tuple_count)]

    def read_fields(process: tuplelog.Process, rank: int) -> None:
        assert sorted(process.read_all(("field", int, bytes))) == expected

    with cap_links([CLIENT_IP], "1gbit") as sum_bytes:
        run_together(space, 64, read_fields)
        assert sum_bytes() <= MAX_BYTE_RATIO * 64 * tuple_count * SMALL_TUPLE_BYTES
    assert measure_peak_bytes(pid) - first_bytes < 768 * MIB


def test_simultaneous_large_calls_share_one_budget_of_uploads(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """256 processes each send one request of 4 MB, or 1 GB in all."""
    space = start_cluster(cluster, monkeypatch, "--servers", "1", "--tuple-shards", "1")
    server, tuples = cluster.get_nodes("server")[0], [("field", 0, bytes(SMALL_TUPLE_BYTES))] * 250
    first_bytes = measure_peak_bytes(server.pid)
    with cap_links([server.ip], "1gbit"):
        run_together(space, 256, lambda process, _: process.put_many(tuples))
    assert measure_peak_bytes(server.pid) - first_bytes < 640 * MIB


def test_throttled_readers_do_not_starve_another(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Their replies exceed the budget, and would take over 10 minutes."""
    space = start_cluster(cluster, monkeypatch, "--servers", "1", cache_size="1MiB")
    tuple_count = 1500
    put_fields(space, tuple_count)

    def read_fields(process: tuplelog.Process, rank: int) -> None:
        process.read_all(("field", int, bytes))

    with run_slow_machines(space, "dst", 1, 32, "4mbit", read_fields) as sum_bytes:
        wait_until(lambda: sum_bytes() > 3 * MIB)
        with space.open(deadline=60) as process:
            assert len(process.read_all(("field", int, bytes))) == tuple_count
        # The reader has not waited for their queues to drain.
        assert sum_bytes() < 16 * MIB


@pytest.mark.parametrize("machine_count", [1, 12])
def test_readers_of_a_cached_tuple_leave_disk_reads_to_another_machine(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, machine_count: int
) -> None:
    """Their replies exceed the budget at all times, and each takes under a minute."""
    space = start_cluster(cluster, monkeypatch, "--servers", "1", cache_size="16MiB")
    with space.open("producer") as process:
        for key in range(20):
            process.put(("field", key, bytes([key]) * 4_000_000))

    def read_forever(process: tuplelog.Process, rank: int) -> None:
        while True:
            process.read(("field", 19, bytes))

    with run_slow_machines(space, "dst", machine_count, 192, "200mbit", read_forever) as sum_bytes:
        wait_until(lambda: sum_bytes() > 100e6)
        first_bytes = sum_bytes()
        with space.open(deadline=120) as process:
            for key in range(10):
                assert process.read(("field", key, bytes))[2] == bytes([key]) * 4_000_000
        # The reader has not waited for their queues to drain.
        assert sum_bytes() - first_bytes < 256 * MIB


@pytest.mark.parametrize("machine_count", [1, 12])
def test_throttled_writers_do_not_delay_another_machine(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, machine_count: int
) -> None:
    """Their chunks exceed the budget, and take 2 minutes."""
    space, payload = start_cluster(cluster, monkeypatch, "--servers", "1"), os.urandom(4_000_000)

    def put_field(process: tuplelog.Process, rank: int) -> None:
        process.put(("field", rank, payload))

    with run_slow_machines(space, "src", machine_count, 180, "50mbit", put_field) as sum_bytes:
        wait_until(lambda: sum_bytes() > 40e6)
        first_bytes = sum_bytes()
        with space.open(deadline=120) as process:
            put_field(process, -1)
        assert sum_bytes() - first_bytes < 96 * MIB


def test_paused_writers_leave_the_budget_together(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each leaves it after 2 s, so one after the other they would exceed the deadline."""
    space, payload = start_cluster(cluster, monkeypatch, "--servers", "1"), os.urandom(4_000_000)

    def put_field(process: tuplelog.Process, rank: int) -> None:
        process.put(("field", rank, payload))

    with (
        cap_links([CLIENT_IP], "50mbit", "src") as sum_bytes,
        fork_client(run_together, space, 96, put_field) as pid,
    ):
        wait_until(lambda: sum_bytes() > 40e6)
        send_signal([pid], signal.SIGSTOP)
        with space.open(deadline=60) as process:
            put_field(process, -1)


def start_workers(space: Space, count: int, call: str) -> None:
    """Starts workers on one agent, and then adds an idle one. They make `call` after `start`."""
    program = f"""
    import os, time, tuplelog
    with tuplelog.open() as process:
        print("opened", flush=True)
        while not os.path.exists("start"):
            time.sleep(0.05)
        {call}
    """
    space.submit_job("-n", str(count), *create_command(program))
    space.wait_for_output("opened", count)
    space.cluster.start("--agents", "2")


def assert_no_worker_restarts(space: Space, count: int) -> None:
    space.cluster.directory.with_name("start").touch()
    assert space.wait_for_job().count("opened") == count


def test_workers_that_fill_their_link_download_once_and_stay(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The calls take 20 s, twice the lease."""
    space = start_cluster(cluster, monkeypatch, "--agents", "1", "--spare-slots", "8")
    worker_count, tuple_count = 8, 1500
    put_fields(space, tuple_count)
    start_workers(space, worker_count, "process.read_all(('field', int, bytes))")
    with cap_links([cluster.get_nodes("agent")[0].ip], "80mbit") as sum_bytes:
        assert_no_worker_restarts(space, worker_count)
        assert sum_bytes() <= MAX_BYTE_RATIO * worker_count * tuple_count * SMALL_TUPLE_BYTES


def count_tcp_timeouts() -> int:
    output = subprocess.check_output(["nstat", "-azs", "TcpExtTCPAbortOnTimeout"], text=True)
    return int(re.findall(r"Timeout\s+(\d+)", output)[0])


def test_back_pressure_ends_no_connection_and_restarts_no_worker(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only the links between the servers are capped, so the leaders leave the uploads unread."""
    space = start_cluster(
        cluster, monkeypatch, "--agents", "1", "--spare-slots", "16", "--tuple-shards", "1"
    )
    call = f"process.put_many([('output', 0, bytes({SMALL_TUPLE_BYTES}))] * 1000)"
    start_workers(space, 16, call)
    status, first_count = cluster.get_status(), count_tcp_timeouts()
    leader = next(shard["leader"] for shard in status["shards"] if shard["name"] == "tuple-0")
    with cap_links([own.ip for own in cluster.get_nodes("server") if own.name != leader], "80mbit"):
        assert_no_worker_restarts(space, 16)
    assert count_tcp_timeouts() == first_count


def test_shard_leaves_a_leader_whose_large_packets_are_lost(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The heartbeats of the leader arrive, and its entries do not."""
    space = start_cluster(cluster, monkeypatch)
    servers = cluster.get_nodes("server")
    tuples = [("field", key, bytes(size)) for key in range(24) for size in (8_000, 100_000)]
    selectors = [f"ip saddr {servers[1].ip} ip daddr {own.ip} ip length > 1400" for own in servers]
    with space.open(deadline=60) as process, drop_packets(*selectors):
        process.put_many(tuples)
    assert space.read_all(("field", int, bytes)) == sorted(tuples)


def test_shards_leave_a_leader_with_a_slow_uplink(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its third of the chunks would take 2 minutes."""
    space, payload = start_cluster(cluster, monkeypatch, "--agents", "1"), os.urandom(4_000_000)
    with cap_links([cluster.get_nodes("server")[0].ip], "10mbit", "src") as sum_bytes:
        run_together(space, 64, lambda process, rank: process.put(("field", rank, payload)))
        assert sum_bytes() < 64 * MIB


def test_worker_at_its_descriptor_limit_names_it_and_blames_nobody(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    space = start_cluster(cluster, monkeypatch, "--agents", "2")
    program = """
    import contextlib, os, resource, threading, time, tuplelog

    def close_files():
        while not os.path.exists("start"):
            time.sleep(0.05)
        list(map(os.close, descriptors))

    with tuplelog.open() as process:
        print("opened", flush=True)
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
        descriptors = []
        with contextlib.suppress(OSError):
            while True:
                descriptors.append(os.dup(0))
        threading.Thread(target=close_files).start()
        process.put_many([("field", key, bytes(100_000)) for key in range(32)])
    """
    space.submit_job(*create_command(program))
    space.wait_for_output("has waited", 1)
    assert "limit of 256 open files" in space.control_job("logs")
    assert "cannot reach" not in cluster.run("status").stdout
    assert_no_worker_restarts(space, 1)


def count_syns() -> int:
    listing = subprocess.check_output(["nft", "list table ip faults"], text=True)
    return int(re.findall(r"packets (\d+)", listing)[0])


def test_connection_attempts_back_off_while_other_servers_answer(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A saturated machine has only timeouts, and further SYNs would keep it saturated."""
    start_cluster(cluster, monkeypatch, "--agents", "1")
    agent, server = cluster.get_nodes("agent")[0], cluster.get_nodes("server")[1]
    link = f"ip saddr {agent.ip} ip daddr {server.ip}"

    def has_backed_off() -> bool:
        """An attempt lasts 2 s. It has 7 SYNs at first, and later 2."""
        first_count = count_syns()
        time.sleep(6)
        return count_syns() - first_count <= 8

    with drop_packets(f"{link} tcp flags syn counter", link):
        wait_until(lambda: count_syns() >= 10)
        wait_until(has_backed_off, 30)


def test_replication_backs_off_from_a_server_that_refuses_connections(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_cluster(cluster, monkeypatch)
    source, _, target = cluster.get_nodes("server")
    kill_processes([target.pid])

    def has_backed_off() -> bool:
        """There are about 18 attempts with a backoff, and 72 without."""
        first_count = count_syns()
        time.sleep(3)
        return count_syns() - first_count <= 35

    # The second match fails, so the rule only counts.
    with drop_packets(f"ip saddr {source.ip} ip daddr {target.ip} tcp flags syn counter ip ttl 0"):
        wait_until(has_backed_off, 30)


def completes_before_tcp_timeout(cluster: Cluster, direction: str) -> bool:
    """Drops the large packets between the servers that have server 1 as their `direction`."""
    space, servers = Space(cluster, "overload"), cluster.get_nodes("server")
    other_direction = {"saddr": "daddr", "daddr": "saddr"}[direction]
    selectors = [
        f"ip {direction} {servers[1].ip} ip {other_direction} {own.ip} ip length > 1400"
        for own in servers
    ]
    tuples = [("cell", key, bytes(5000)) for key in range(64)]
    with space.open(deadline=60) as process:
        process.put_many(tuples)
        first_count = count_tcp_timeouts()
        with drop_packets(*selectors):
            for _ in range(3):
                process.put_many(tuples)
            return count_tcp_timeouts() == first_count


def test_leader_that_receives_no_large_packets_keeps_committing(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_cluster(cluster, monkeypatch)
    assert completes_before_tcp_timeout(cluster, "daddr")
