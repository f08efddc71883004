"""A program that needs more than the cluster has stops with its shortfall, and leaks nothing."""

import os
import re

import pytest

import tuplelog
from testbed.cluster import Cluster
from testbed.space import Space, create_command
from testbed.waiting import wait_until

SERVER_OPTIONS = ("--threads", "2", "--disk-quota", "256MiB")


def test_job_whose_batch_exceeds_the_free_space_is_suspended_and_resumes(cluster: Cluster) -> None:
    """One `put_many` has 120 MB of small tuples, beside 150 MB of another space."""
    program = """
    import tuplelog
    with tuplelog.open() as process:
        if process.rank == 0:
            process.put_many([("item", 0, index, bytes(30_000)) for index in range(4000)])
        else:
            expected = int(process.restored_checkpoint or 0)
            while expected < 4000:
                if item := process.take(("item", 0, int, bytes), timeout=1):
                    assert item == ("item", 0, expected, bytes(30_000)), (item[:3], expected)
                    expected += 1
                if process.is_checkpoint_due():
                    process.checkpoint(str(expected).encode())
    """
    cluster.start("--agents", "1", "--", *SERVER_OPTIONS)
    with Space(cluster, "other").open() as loader:
        for index in range(150):
            loader.put(("input", index, os.urandom(1_000_000)))
    space = Space(cluster, "job")
    space.submit_job("-n", "2", *create_command(program))

    assert space.wait_for_job_end(150) == "suspended"

    result = cluster.run("job", "attach", "job")
    assert result.returncode == 75
    for text in result.stderr, str(cluster.get_status()["problems"]), str(space.get_events()):
        assert re.search(r"out of disk: a call needs 11\d{7} bytes, and the shortfall is", text)
    cluster.run_checked("space", "delete", "other")
    wait_until(lambda: space.get_job_state() != "suspended")
    space.wait_for_job()


def test_step_that_exceeds_the_quota_fails_with_its_shortfall(cluster: Cluster) -> None:
    """Two external processes put and take 300 MB without a checkpoint, as in a large collective."""

    def run_step(has_checkpoints: bool) -> None:
        processes = [tuplelog.open(cluster.client_file, "data", name) for name in ("left", "right")]
        for index in range(300):
            process = processes[index % 2]
            process.put(("message", index, bytes(1_000_000)))
            assert process.take(("message", index, bytes))[1] == index
            if has_checkpoints and process.is_checkpoint_due():
                process.checkpoint(b"state")

    cluster.start("--", *SERVER_OPTIONS)

    with pytest.raises(tuplelog.Error, match=r"out of disk.*the shortfall is"):
        run_step(has_checkpoints=False)

    cluster.run_checked("space", "delete", "data")
    run_step(has_checkpoints=True)


def test_cancelled_put_leaves_no_chunk_and_every_tuple_keeps_its_own(cluster: Cluster) -> None:
    producer = """
    import tuplelog
    with tuplelog.open() as process:
        for step in range(50):
            process.put(("block", process.rank, bytes([step]) * (8 << 20)))
            print(file=open("steps", "a"), flush=True)
    """
    cluster.start("--servers", "1", "--agents", "1")
    space = Space(cluster, "job")
    space.submit_job("-n", "8", *create_command(producer))
    wait_until(lambda: len(space.read_lines("steps")) >= 8)

    space.control_job("cancel")

    status = cluster.get_status()
    assert status["chunk_count"] == 3 * status["tuple_count"] > 0
    with space.open() as consumer:
        for _ in range(status["tuple_count"]):
            block = consumer.take(("block", int, bytes))[2]
            assert block == block[:1] * (8 << 20)
