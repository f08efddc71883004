"""A replica that stays behind is no copy: `status` says so, and another server takes it."""

import contextlib
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from testbed.cluster import Cluster
from testbed.regressions.test_overload import cap_links
from testbed.space import Space, create_command
from testbed.waiting import wait_until


@contextlib.contextmanager
def put_continuously(space: Space) -> Iterator[None]:
    """Puts up to 5 MB a second into the tuple shards, and checks that no tuple is lost."""
    stop, payload = threading.Event(), os.urandom(16_000)

    def put_batches() -> int:
        tuple_count = 0
        with space.open(deadline=120) as process:
            while not stop.wait(0.1):
                process.put_many([("field", key, payload) for key in range(32)])
                tuple_count += 32
        return tuple_count

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(put_batches)
        try:
            yield
        finally:
            stop.set()
    wait_until(lambda: space.cluster.get_status()["tuple_count"] == future.result())


def test_replicas_behind_a_slow_link_are_reported_and_then_replaced(cluster: Cluster) -> None:
    cluster.start("--servers", "4", "--", "--threads", "2")
    cluster.wait_until_healthy()
    control = cluster.get_status()["shards"][0]
    slow = next(own for own in cluster.get_nodes("server") if own.name not in control["servers"])

    def is_reported() -> bool:
        status = cluster.get_status()
        return (
            any(f"on {slow.name}" in problem for problem in status["problems"])
            and "behind its leader" in str(status["racks"])
            and not status["meets_recovery_deadline"]
        )

    def is_replaced() -> bool:
        status = cluster.get_status()
        return status["under_replicated_shard_count"] == 0 and any(
            own["name"] == slow.name and own["replica_count"] < first_count
            for own in status["servers"]
        )

    first_count = sum(slow.name in shard["servers"] for shard in cluster.get_status()["shards"])
    with cap_links([slow.ip], "8mbit"), put_continuously(Space(cluster, "lag")):
        wait_until(is_reported, interval_seconds=0.5)
        wait_until(is_replaced, 120, 0.5)


def test_cluster_whose_processes_have_no_agent_is_not_healthy(space: Space) -> None:
    space.submit_job(
        "-n", "1", *create_command("import time; print('started', flush=True); time.sleep(600)")
    )
    space.wait_for_output("started", 1)
    space.cluster.get_nodes("agent")[0].kill_machine()
    wait_until(lambda: "none of 1 agents is up" in str(space.cluster.get_status()["problems"]))
