"""A full cluster suspends a job with its shortfall, also under faults, and then drains."""

import pytest

from testbed.cluster import Cluster
from testbed.processes import kill_processes
from testbed.space import Space, create_command
from testbed.waiting import wait_until

WORKER_COUNT = 2
PRODUCER = """
    import random, sys, tuplelog
    tuple_count, length = map(int, sys.argv[1:])
    with tuplelog.open() as process:
        for index in range(int(process.restored_checkpoint or 0), tuple_count, 10):
            payload = random.Random(index).randbytes(length)
            process.put_many([("item", process.rank, index + step, payload) for step in range(10)])
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % (index + 10))
"""


@pytest.mark.parametrize(
    ("limit", "tuple_count", "length"),
    [("--disk-quota=256MiB", 200, 1_000_000), ("--memory-limit=1MiB", 6_000, 10)],
    ids=["disk", "memory"],
)
def test_job_that_overfills_the_cluster_is_suspended_and_resumes(
    cluster: Cluster, limit: str, tuple_count: int, length: int
) -> None:
    """The control leader and the workers die while the puts wait. That server never returns."""
    cluster.start("--agents", "1", "--", "--threads", "2", limit)
    space = Space(cluster, "job")
    space.submit_job("-n", str(WORKER_COUNT), *create_command(PRODUCER, tuple_count, length))
    space.wait_for_output("has waited", 1)
    leader = cluster.get_status()["shards"][0]["leader"]
    kill_processes(node.pid for node in cluster.get_nodes("server") if node.name == leader)
    kill_processes(cluster.get_nodes("agent")[0].list_worker_pids())

    wait_until(lambda: space.get_job_state() == "suspended", 180)
    assert any(event["event"] == "stall" and event["cause"] for event in space.get_events())

    taken: dict[int, list[int]] = {rank: [] for rank in range(WORKER_COUNT)}
    with space.open("consumer", deadline=120) as consumer:
        while (taken_count := sum(map(len, taken.values()))) < WORKER_COUNT * tuple_count:
            item = consumer.take(("item", int, int, bytes), timeout=90)
            assert item, f"no tuple after {taken_count}; the job is {space.get_job_state()}"
            taken[item[1]].append(item[2])
            if consumer.is_checkpoint_due():
                consumer.checkpoint(b"")
        space.wait_for_job()
        assert consumer.try_take(("item", int, int, bytes)) is None
    assert taken == {rank: list(range(tuple_count)) for rank in taken}
