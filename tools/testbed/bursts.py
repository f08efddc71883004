"""Measures how bursts use capped links. It runs only when it is named, with a release build."""

import json
import os
import time
from collections.abc import Callable

import pytest

import tuplelog
from testbed.cluster import Cluster
from testbed.regressions.test_overload import (
    CLIENT_IP,
    SMALL_TUPLE_BYTES,
    cap_links,
    count_log_lines,
    measure_peak_bytes,
    put_fields,
    run_together,
    start_cluster,
)
from testbed.space import MIB, Space, create_command
from testbed.waiting import wait_until

#: The megabits a second of each link, and the bytes of each process.
LINKS = [(100, 4_000_000), (1000, 32_000_000)]
PROCESS_COUNT = 96
pytestmark = pytest.mark.parametrize(("link_mbit", "process_bytes"), LINKS)


def report_burst(
    space: Space, ips: list[str], link_mbit: int, process_bytes: int, run: Callable[[], object]
) -> None:
    """Prints the figures of `run`, in which each link of `ips` needs the bytes of all processes."""
    cluster, link_bytes = space.cluster, PROCESS_COUNT * process_bytes
    first_count = count_log_lines(cluster, "leadership ended")
    with cap_links(ips, f"{link_mbit}mbit") as sum_bytes:
        start = time.monotonic()
        run()
        wait_until(lambda: cluster.get_status()["under_replicated_shard_count"] == 0)
        seconds, sent_bytes = time.monotonic() - start, sum_bytes()
    peak_bytes = max(measure_peak_bytes(node.pid) for node in cluster.get_nodes("server"))
    figures = {
        "test": os.environ["PYTEST_CURRENT_TEST"].split("::")[1].split()[0],
        "seconds": round(seconds, 1),
        "link_use": round(link_bytes * 8 / (link_mbit * 1e6 * seconds), 2),
        "byte_ratio": round(sent_bytes / (len(ips) * link_bytes), 2),
        "lost_leadership_count": count_log_lines(cluster, "leadership ended") - first_count,
        "peak_server_mib": peak_bytes // MIB,
    }
    print(json.dumps(figures))


@pytest.mark.parametrize("call", ["put", "put_many", "checkpoint"])
def test_writes(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, link_mbit: int, process_bytes: int, call: str
) -> None:
    space, payload = start_cluster(cluster, monkeypatch), os.urandom(process_bytes)
    tuple_count = {"put": 1, "put_many": process_bytes // SMALL_TUPLE_BYTES, "checkpoint": 0}[call]

    def write(process: tuplelog.Process, rank: int) -> None:
        if call == "checkpoint":
            process.checkpoint(payload, wait=True)
        else:
            field = payload[: process_bytes // tuple_count]
            process.put_many([("field", rank, field)] * tuple_count)

    ips = [node.ip for node in cluster.get_nodes("server")]
    report_burst(
        space, ips, link_mbit, process_bytes, lambda: run_together(space, PROCESS_COUNT, write)
    )
    wait_until(lambda: cluster.get_status()["tuple_count"] == PROCESS_COUNT * tuple_count)


def test_read_all(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, link_mbit: int, process_bytes: int
) -> None:
    space, tuple_count = start_cluster(cluster, monkeypatch), process_bytes // SMALL_TUPLE_BYTES
    put_fields(space, tuple_count)

    def read(process: tuplelog.Process, rank: int) -> None:
        assert len(process.read_all(("field", int, bytes))) == tuple_count

    report_burst(
        space,
        [CLIENT_IP],
        link_mbit,
        process_bytes,
        lambda: run_together(space, PROCESS_COUNT, read),
    )


def test_resume(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, link_mbit: int, process_bytes: int
) -> None:
    """The time includes the start of the workers, which all run on a new agent."""
    space = start_cluster(cluster, monkeypatch, "--agents", "1", "--slots", str(PROCESS_COUNT))
    program = """
    import os, sys, time, tuplelog
    with tuplelog.open() as process:
        if process.restored_checkpoint is None:
            process.checkpoint(os.urandom(int(sys.argv[1])), wait=True)
            print("saved", flush=True)
            time.sleep(3600)
        print("restored", flush=True)
    """
    space.submit_job("-n", str(PROCESS_COUNT), *create_command(program, process_bytes))
    space.wait_for_output("saved", PROCESS_COUNT)
    space.control_job("suspend", "--timeout", "0s")
    cluster.stop()
    cluster.start()
    cluster.wait_until_healthy()

    def has_stable_leaders() -> bool:
        """After a restart the leaderships are balanced, which would count as losses."""
        first_count = count_log_lines(cluster, "leadership ended")
        time.sleep(15)
        return count_log_lines(cluster, "leadership ended") == first_count

    wait_until(has_stable_leaders, 120)

    def resume() -> None:
        space.control_job("resume")
        assert space.wait_for_job().count("restored") == PROCESS_COUNT

    report_burst(space, [cluster.get_nodes("agent")[0].ip], link_mbit, process_bytes, resume)
