"""Downloads over slow links."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import tuplelog
from testbed.cluster import Cluster
from testbed.processes import send_signal
from testbed.regressions.test_overload import CLIENT_IP, cap_links, start_cluster
from testbed.space import fork_client
from testbed.waiting import poll_until, wait_until


def test_long_download_continues_after_the_loss_of_a_server(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_control: bool
) -> None:
    """The download takes 20 s, twice the deadline."""
    space, payload = start_cluster(cluster, monkeypatch, cache_size="512MiB"), os.urandom(16_000)
    with space.open("producer", deadline=120) as process:
        process.put_many([("field", key, payload) for key in range(3000)])

    def read_fields() -> int:
        try:
            with space.open("reader", deadline=10) as process:
                return len(process.read_all(("field", int, bytes)))
        except tuplelog.UnavailableError:
            return 0

    with cap_links([CLIENT_IP], "20mbit") as sum_bytes, ThreadPoolExecutor(1) as executor:
        tuple_count = executor.submit(read_fields)
        wait_until(lambda: sum_bytes() > 2.5e6 or tuple_count.done(), 60)
        if not is_control:
            send_signal([cluster.get_nodes("server")[0].pid], signal.SIGSTOP)
        assert tuple_count.result() == 3000


def test_download_of_one_chunk_leaves_a_server_with_a_slow_uplink(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_control: bool
) -> None:
    """One chunk takes 32 s from that server. The reads are sequential."""
    space, tuple_count = start_cluster(cluster, monkeypatch), 24
    with space.open("producer", deadline=120) as process:
        process.put_many([("field", key, os.urandom(4_000_000)) for key in range(tuple_count)])

    def read_fields() -> None:
        with space.open("reader", deadline=120) as process:
            for key in range(tuple_count):
                process.read(("field", key, bytes))
                (cluster.working_directory / f"read-{key}").touch()

    ips = [] if is_control else [cluster.get_nodes("server")[0].ip]
    with cap_links(ips, "1mbit", "src"), fork_client(read_fields):
        for key in range(tuple_count):
            assert poll_until((cluster.working_directory / f"read-{key}").exists, 20)
