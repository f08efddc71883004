"""Known issues of slow and lossy links."""

import os
import time

import pytest

import tuplelog
from testbed.cluster import Cluster
from testbed.network import limit_rate
from testbed.regressions.test_overload import (
    CLIENT_IP,
    completes_before_tcp_timeout,
    count_log_lines,
    put_fields,
    run_slow_machines,
    run_together,
    start_cluster,
)
from testbed.space import fork_client
from testbed.waiting import poll_until, wait_until


def test_leader_that_sends_no_large_packets_is_replaced_promptly(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_control: bool
) -> None:
    start_cluster(cluster, monkeypatch)
    assert completes_before_tcp_timeout(cluster, "daddr" if is_control else "saddr")


def test_dozens_of_throttled_machines_do_not_delay_another(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_control: bool
) -> None:
    """Their 64 chunks take 100 s. In the control, one machine has all of them."""
    space, payload = start_cluster(cluster, monkeypatch, "--servers", "1"), os.urandom(4_000_000)
    marker = cluster.working_directory / "put"

    def put_field(process: tuplelog.Process, rank: int) -> None:
        while not os.path.exists(cluster.working_directory / "start"):
            (cluster.working_directory / f"opened-{process.name}").touch()
            time.sleep(0.5)
        process.put(("field", rank, payload))

    def put_healthy_field() -> None:
        with space.open(deadline=120) as process:
            process.put(("field", -1, payload))
        marker.touch()

    machine_count = 1 if is_control else 64
    with run_slow_machines(space, "src", machine_count, 64, "20mbit", put_field) as sum_bytes:
        wait_until(lambda: len(list(cluster.working_directory.glob("opened-*"))) == 64, 120)
        (cluster.working_directory / "start").touch()
        wait_until(lambda: sum_bytes() > 10e6, 120)
        with fork_client(put_healthy_field):
            assert poll_until(marker.exists, 15)


def test_link_that_hundreds_of_connections_congest_changes_no_leader(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_control: bool
) -> None:
    """The link has a queue of 10 ms. In the control, the servers reach each other without it."""
    space = start_cluster(cluster, monkeypatch)
    put_fields(space, 750)
    first_count = count_log_lines(cluster, "leadership ended")

    def read_forever(process: tuplelog.Process, rank: int) -> None:
        while True:
            process.read_all(("field", int, bytes))

    ips = [CLIENT_IP] if is_control else [server.ip for server in cluster.get_nodes("server")]
    with (
        limit_rate("dst" if is_control else "src", ips, "100mbit", "bfifo limit 125kb"),
        fork_client(run_together, space, 200, read_forever),
    ):
        assert not poll_until(
            lambda: count_log_lines(cluster, "leadership ended") > first_count, 20, 0.5
        )
