"""A program that needs more than the cluster has is stopped with its shortfall, and continues later."""

import os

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
        assert "out of disk: a call needs 11" in text and "the shortfall is" in text, text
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
