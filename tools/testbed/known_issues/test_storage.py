"""Full clusters and leaked chunks."""

import os
import queue
import subprocess
import threading

import tuplelog
from testbed.cluster import Cluster
from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until

STALL_TIMEOUT_SECONDS = 60


def start_small_cluster(cluster: Cluster) -> Space:
    cluster.start("--", "--threads", "2", "--disk-quota", "256MiB")
    return Space(cluster, "data")


def test_batch_drains_through_the_quota(cluster: Cluster, is_control: bool) -> None:
    """One `put_many` has 120 MB of small tuples, beside 150 MB of live ones."""
    space, tuple_count, indexes = start_small_cluster(cluster), 4000, list[int]()
    with space.open("loader") as loader:
        for index in range(150):
            loader.put(("input", index, os.urandom(1_000_000)))

    def run_producer() -> None:
        tuples = [("item", 0, index, os.urandom(30_000)) for index in range(tuple_count)]
        batch_length = 100 if is_control else tuple_count
        with tuplelog.open(cluster.client_file, space.name, "producer") as process:
            for start in range(0, tuple_count, batch_length):
                process.put_many(tuples[start : start + batch_length])

    def run_consumer() -> None:
        process = tuplelog.open(cluster.client_file, space.name, "consumer")
        while len(indexes) < tuple_count:
            if item := process.take(("item", 0, int, bytes), timeout=1):
                indexes.append(item[2])
            if process.is_checkpoint_due():
                process.checkpoint(b"state")

    for target in run_consumer, run_producer:
        threading.Thread(target=target, daemon=True).start()
    while (taken_count := len(indexes)) < tuple_count:
        assert poll_until(lambda: len(indexes) > taken_count, STALL_TIMEOUT_SECONDS)
    assert indexes == list(range(tuple_count))


def test_step_that_exceeds_the_quota_completes_or_fails(cluster: Cluster, is_control: bool) -> None:
    """Two processes put and take 300 MB without a checkpoint, as in a large collective."""
    space, tuple_count = start_small_cluster(cluster), 300
    processes = [tuplelog.open(cluster.client_file, space.name, name) for name in ("left", "right")]
    outcomes: queue.Queue[Exception | None] = queue.Queue()

    def run_step() -> None:
        try:
            for index in range(tuple_count):
                process = processes[index % 2]
                process.put(("message", index, bytes(1_000_000)))
                process.take(("message", index, bytes))
                if is_control and process.is_checkpoint_due():
                    process.checkpoint(b"state")
                outcomes.put(None)
        except Exception as error:
            outcomes.put(error)

    threading.Thread(target=run_step, daemon=True).start()
    for index in range(tuple_count):
        assert poll_until(outcomes.qsize, STALL_TIMEOUT_SECONDS), f"stalled at tuple {index}"
        if outcomes.get():
            return


def test_cancelled_put_leaves_no_chunk(cluster: Cluster, is_control: bool) -> None:
    producer = """
    import os, sys, tuplelog
    block = os.urandom(8 << 20)
    with tuplelog.open() as process:
        for step in range(int(sys.argv[1])):
            process.put(("block", process.rank, block))
            print(file=open("steps", "a"), flush=True)
    """
    consumer = """
    import tuplelog
    with tuplelog.open() as process:
        while process.try_take(("block", int, bytes)):
            process.checkpoint(b"")
    """
    cluster.start("--servers", "1", "--agents", "1")
    space = Space(cluster, "job")
    space.submit_job("-n", "4", *create_command(producer, 2 if is_control else 50))
    wait_until(lambda: space.read_lines("steps"))
    if not is_control:
        space.control_job("cancel")
    space.wait_for_job_end(60)
    space.run_job("--name", "drain", *create_command(consumer)).check_returncode()
    # A finished job keeps its last checkpoints, which have no chunk here.
    assert poll_until(lambda: cluster.get_status()["chunk_count"] == 0, 20)


def test_open_simulator_seeds_pass(is_control: bool) -> None:
    """A variation repeats its run only at one commit, so this runs many."""
    # An `alltoall` exceeds the quotas.
    counts = {1000000000: 8, 2000000000: 1} if is_control else {1500014646: 60}
    for seed, count in counts.items():
        command = ["tuplelog-simulator", f"--seed={seed}", "--variation=0", f"--count={count}"]
        assert subprocess.run(command).returncode == 0
