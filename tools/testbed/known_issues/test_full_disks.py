"""Jobs that stop on full disks, or that do not."""

import os
import signal

import numpy

from testbed.cluster import Cluster
from testbed.processes import send_signal
from testbed.regressions.test_overload import cap_links
from testbed.space import Space, create_command, fork_client
from testbed.waiting import poll_until, wait_until


def start_cluster(cluster: Cluster, quota: str) -> Space:
    cluster.start("--agents", "1", "--", "--threads", "2", "--disk-quota", quota)
    return Space(cluster, "job")


def test_finish_needs_no_capacity_beside_its_taken_tuples(
    cluster: Cluster, is_control: bool
) -> None:
    program = """
    import os, tuplelog
    with tuplelog.open() as process:
        for index in range(24):
            process.take(("input", index, tuplelog.ANY))
        process.checkpoint(os.urandom(100_000_000))
    """
    space = start_cluster(cluster, "1GB" if is_control else "256MiB")
    with space.open() as producer:
        for index in range(24):
            producer.put(("input", index, numpy.random.bytes(6_000_000)))
    space.submit_job(*create_command(program))
    poll_until(lambda: space.get_job_state() != "running", 30)
    assert space.get_job_state() == "finished", space.control_job("logs")


def test_job_is_suspended_beside_a_loop_over_a_read(cluster: Cluster, is_control: bool) -> None:
    """In the control, the read has no match."""
    program = """
    import itertools, os, sys, time, tuplelog
    with tuplelog.open() as process:
        process.put(("settings",))
        for index in itertools.count():
            if process.rank == 0:
                process.put(("output", index, os.urandom(3_000_000)))
            else:
                process.try_read((sys.argv[1],))
                time.sleep(1)
    """
    space = start_cluster(cluster, "256MiB")
    space.submit_job("-n", "2", *create_command(program, "stop" if is_control else "settings"))
    assert poll_until(lambda: space.get_job_state() == "suspended", 120, 1)


def test_paused_put_delays_no_other_put_that_fits(cluster: Cluster, is_control: bool) -> None:
    """Both puts fit together, but only in the control four times."""
    space = start_cluster(cluster, "2GB" if is_control else "256MiB")
    cluster.wait_until_healthy()

    def put_field(name: str, source_ip: str) -> None:
        os.environ["TUPLELOG_SOURCE_IP"] = source_ip
        with space.open(name, deadline=120) as process:
            process.put((name, os.urandom(70_000_000)))
        (cluster.working_directory / name).touch()

    with (
        cap_links(["127.0.9.1"], "80mbit", "src"),
        fork_client(put_field, "paused", "127.0.9.1") as pid,
    ):
        wait_until(lambda: cluster.get_status()["chunk_count"] > 0, 120)
        send_signal([pid], signal.SIGSTOP)
        with fork_client(put_field, "running", "127.0.9.2"):
            assert poll_until((cluster.working_directory / "running").exists, 20)
