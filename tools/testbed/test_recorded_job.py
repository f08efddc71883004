"""A Python job survives kills and an upgrade, and `tuplelog check` verifies its history."""

import json
import os
import shlex
import signal
import sys
import time
from pathlib import Path

import pytest

from testbed.cluster import Cluster
from testbed.processes import kill_processes, kill_started_processes, list_started_pids, send_signal
from testbed.space import Space
from testbed.waiting import wait_until

WORKER_COUNT = 6
WORKER_PATH = Path(__file__).with_name("recorded_worker.py")
LEAK_KEYS = (
    "tuple_count",
    "chunk_count",
    "determinant_count",
    "retained_bytes",
    "checkpoint_bytes",
)


class RecordedJob:
    def __init__(self, cluster: Cluster, options: str = "--servers 5 --agents 3") -> None:
        """Starts the cluster, for which `options` go to `local start`."""
        self.cluster, self.space = cluster, Space(cluster, "job")
        self.directory = cluster.directory.with_name("history")
        self.directory.mkdir()
        cluster.start(*f"{options} -- --threads 2 --disk-quota 1GiB --cache-size 1MiB".split())

    def submit(self, python: str, worker_count: int = WORKER_COUNT, *arguments: str) -> None:
        self.space.submit_job("-n", str(worker_count), *self.create_command(python), *arguments)

    def create_command(self, python: str) -> list[str]:
        return ["--", *shlex.split(python), str(WORKER_PATH), str(self.directory)]

    def wait_for_progress(self) -> None:
        """Every rank takes part in each step, so the space grows only if all have recovered."""
        tuple_count = wait_until(lambda: self.cluster.get_status().get("tuple_count"))
        wait_until(lambda: self.cluster.get_status().get("tuple_count", 0) > tuple_count + 300, 90)

    def record_restarts(self, names: list[str]) -> None:
        """Call this when the workers `names` have just ended."""
        time_ns = time.monotonic_ns()
        fault = {"start_ns": time_ns, "killed_processes": [(name, time_ns) for name in names]}
        fault |= {"descriptions": ["kill"], "suspected_machines": [], "is_outage": False}
        with (self.directory / "faults.jsonl").open("a") as file:
            print(json.dumps({"time_ns": time_ns, "event": {"fault": fault}}), file=file)

    def list_workers(self, agent_name: str | None = None) -> list[str]:
        rows = self.cluster.query_json("process", "list", "--space", self.space.name)
        return [row["name"] for row in rows if agent_name in (None, row["agent"])]

    def inject_faults(self) -> None:
        """Kills the workers of one machine, then a server and a machine, and then everything."""
        for is_machine_lost in (False, True):
            self.wait_for_progress()
            agent = max(
                self.cluster.get_nodes("agent"), key=lambda node: len(node.list_worker_pids())
            )
            names = self.list_workers(agent.name)
            if is_machine_lost:
                kill_processes([self.cluster.get_nodes("server")[0].pid])
                agent.kill_machine()
            else:
                kill_processes(agent.list_worker_pids())
            self.record_restarts(names)
        self.wait_for_progress()
        self.kill_everything()
        self.cluster.start()
        self.wait_for_progress()

    def kill_everything(self) -> None:
        names = self.list_workers()
        send_signal(list_started_pids(), signal.SIGSTOP)
        kill_started_processes()
        self.record_restarts(names)

    def finish_and_check(self) -> None:
        """Prints the report of the checker."""
        (self.directory / "stop").touch()
        self.space.wait_for_job()
        report = self.cluster.run("--json", "check", str(self.directory))
        print(report.stdout)
        assert report.returncode == 0, report.stderr
        assert json.loads(report.stdout)["replayed_call_count"] > 0
        self.space.control_job("delete")
        for key in LEAK_KEYS:
            self.space.wait_for_counter(key, 0)


def test_job_survives_kills(cluster: Cluster) -> None:
    job = RecordedJob(cluster)
    job.submit(sys.executable)
    job.inject_faults()
    job.finish_and_check()


@pytest.mark.timeout(600)
@pytest.mark.skipif("TESTBED_OLD_VENV" not in os.environ, reason="TESTBED_OLD_VENV is not set")
def test_job_continues_after_an_upgrade(cluster: Cluster) -> None:
    """The new release replays the logs of the old one, whose servers and agents were killed."""
    old_directory = Path(os.environ["TESTBED_OLD_VENV"], "bin")
    cluster.executable = str(old_directory / "tuplelog")
    job = RecordedJob(cluster)
    job.submit(f"env -u PYTHONPATH {old_directory / 'python'}")
    job.inject_faults()
    wait_until(lambda: any(cluster.directory.rglob("*.snapshot")), 120)
    job.space.control_job("suspend", "--timeout", "0s")
    job.kill_everything()
    store_directories = set(cluster.directory.glob("data/*/store-*"))
    cluster.executable = "tuplelog"
    cluster.start()
    job.space.control_job("update", *job.create_command(sys.executable))
    job.space.control_job("resume")
    job.inject_faults()
    assert set(cluster.directory.glob("data/*/store-*")) == store_directories
    job.finish_and_check()
