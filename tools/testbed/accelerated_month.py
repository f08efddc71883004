"""The failures of 30 days in about 15 minutes, under a recorded job. Resource use must stay level.

Each day, five machines are lost for good and replaced, and the job is suspended twice. Half of the
servers and most agents run throughout, so whatever leaks in a node accumulates in them. The name of
this file keeps it out of the other tests: `cargo xtask testbed THIS -s --numprocesses 0`.
"""

import contextlib
import ipaddress
import itertools
import json
import os
import re
import shutil
import statistics
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import psutil
import pytest

from testbed.cluster import Cluster, Node
from testbed.processes import kill_processes
from testbed.space import Space
from testbed.test_recorded_job import RecordedJob
from testbed.waiting import wait_until

DAY_COUNT = int(os.environ.get("TESTBED_DAY_COUNT", "30"))
DAILY_LOSS_COUNT, DAILY_SUSPENSION_COUNT = 5, 2
#: Every second day, one of the lost machines is a server.
SERVER_LOSS_PERIOD_DAYS = 2
WORKER_COUNT, ARCHIVE_LENGTH = 12, 200
CLUSTER_OPTIONS = f"--servers 6 --agents {WORKER_COUNT} --slots 1 --lease 3s --repair-delay 3s"
PERMANENT_SERVER_COUNT = 3
#: The time without a fault at the end of each day, over which rates are measured.
STEADY_SECONDS = 12
PROBE_CALL_COUNT = 400
#: The idle connections to holders that an agent keeps.
MAX_POOLED_CONNECTION_COUNT = 64

#: For each metric, the permitted ratio of its median in the last third of the days to that in the
#: middle third, and a permitted difference on top of that. The first third fills caches and logs.
GROWTH_LIMITS = {
    "server_memory_bytes": (1.15, 0),
    "server_descriptor_count": (1.15, 0),
    "server_thread_count": (1.15, 0),
    "server_disk_bytes": (1.25, 0),
    "server_file_count": (1.25, 0),
    "agent_memory_bytes": (1.15, 0),
    "agent_descriptor_count": (1.15, 0),
    "agent_thread_count": (1.15, 0),
    "agent_file_count": (1.15, 0),
    "rendezvous_file_count": (1, 0),
    "server_row_count": (1, 0),
    "session_count": (1.15, 0),
    "process_count": (1, 0),
    "checkpoint_bytes": (1.25, 0),
    "failed_connections_per_second": (1, 0.5),
    "server_processor_seconds_per_step": (1.25, 0),
    "median_call_seconds": (1.5, 0),
}


def list_file_sizes(directories: Iterable[Path]) -> list[int]:
    """Lists the allocated bytes of each file."""
    sizes = []
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    sizes.append(Path(parent, name).lstat().st_blocks * 512)
    return sizes


def count_descriptors(process: psutil.Process) -> int:
    """Omits the closed connections that fit into the pool of an agent, which fills for weeks."""
    descriptors = set()
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            descriptors.add((int(path.name), os.readlink(path).startswith("socket:")))
    connections = process.net_connections("all")
    open_sockets = {own.fd for own in connections if own.status != psutil.CONN_CLOSE_WAIT}
    closed_count = sum(is_socket and fd not in open_sockets for fd, is_socket in descriptors)
    return len(descriptors) - min(closed_count, MAX_POOLED_CONNECTION_COUNT)


def measure_nodes(role: str, nodes: list[Node]) -> dict[str, float]:
    """Returns the means over `nodes`."""
    processes = [psutil.Process(node.pid) for node in nodes]
    memories = [process.memory_info() for process in processes]
    sizes = list_file_sizes(node.data_directory for node in nodes)
    totals = {
        "memory_bytes": sum(memory.rss - memory.shared for memory in memories),
        "descriptor_count": sum(map(count_descriptors, processes)),
        "thread_count": sum(process.num_threads() for process in processes),
        "disk_bytes": sum(sizes),
        "file_count": len(sizes),
    }
    return {f"{role}_{name}": total / len(nodes) for name, total in totals.items()}


def count_failed_connections() -> int:
    lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("AttemptFails")])


class Month:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.job = cluster, RecordedJob(cluster, CLUSTER_OPTIONS)
        self.job.submit(sys.executable, WORKER_COUNT, str(ARCHIVE_LENGTH))
        self.servers, self.agents = cluster.get_nodes("server"), cluster.get_nodes("agent")
        self.machine_numbers = itertools.count(1)
        self.step = 0

    def count_rendezvous_files(self) -> int:
        return len(list_file_sizes([self.cluster.directory / "rendezvous"]))

    def replace_machine(self, node: Node) -> Node:
        """Kills `node`, and starts one with a new name, address and disk in its rack."""
        number = next(self.machine_numbers)
        name, ip = f"new-{node.role}-{number}", str(ipaddress.ip_address("127.200.0.0") + number)
        directory = node.data_directory.with_name(name)
        changes = {node.name: name, node.ip: ip, str(node.data_directory): str(directory)}
        command = [changes.get(argument, argument) for argument in node.get_command()]
        if node.role == "server":
            kill_processes([node.pid])
        else:
            names = self.job.list_workers(node.name)
            node.kill_machine()
            self.job.record_restarts(names)
        shutil.rmtree(node.data_directory)
        pid = self.cluster.start_node(name, command)
        return node._replace(name=name, pid=pid, ip=ip, data_directory=directory)

    def get_step(self) -> int:
        """Returns the highest step of rank 0, which advances only while every rank runs."""
        paths = sorted(self.job.directory.glob("worker-0.*"), key=lambda path: path.stat().st_mtime)
        for path in paths[-1:]:
            steps = re.findall(r'"put": .*"bag", "key": (\d+)', path.read_text())
            self.step = max(self.step, 0, *map(int, steps))
        return self.step

    def wait_for_steps(self) -> None:
        step = self.get_step()
        wait_until(lambda: self.get_step() > step + 2)

    def run_day(self, day: int) -> None:
        is_server_lost = day % SERVER_LOSS_PERIOD_DAYS == 0
        for index in range(DAILY_LOSS_COUNT - is_server_lost):
            self.agents[-1 - index] = self.replace_machine(self.agents[-1 - index])
        if is_server_lost:
            lost_server = self.servers.pop(PERMANENT_SERVER_COUNT)
            self.servers.append(self.replace_machine(lost_server))
        wait_until(lambda: self.list_hosts() <= {agent.name for agent in self.agents})
        self.wait_for_steps()
        for _ in range(DAILY_SUSPENSION_COUNT):
            names = self.job.list_workers()
            self.job.space.control_job("suspend")
            self.job.record_restarts(names)
            self.job.space.control_job("resume")
            self.wait_for_steps()
        self.cluster.wait_until_healthy()
        if is_server_lost:
            wait_until(lambda: self.cluster.run("node", "remove", lost_server.name).returncode == 0)

    def list_hosts(self) -> set[str]:
        rows = self.cluster.query_json("process", "list", "--space", "job")
        return {row["agent"] for row in rows}

    def measure_calls(self) -> dict[str, float]:
        durations = []
        with Space(self.cluster, "probe").open(f"probe-{time.monotonic_ns()}") as process:
            for index in range(PROBE_CALL_COUNT // 2):
                start = time.monotonic()
                process.put(("probe", index, bytes(1024)))
                middle = time.monotonic()
                process.take(("probe", index, bytes))
                durations += [middle - start, time.monotonic() - middle]
        return {
            "median_call_seconds": statistics.median(durations),
            "p99_call_seconds": statistics.quantiles(durations, n=100)[-1],
        }

    def read_counters(self) -> tuple[float, ...]:
        seconds = sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in self.servers)
        return time.monotonic(), seconds, self.get_step(), count_failed_connections()

    def take_sample(self) -> dict[str, float]:
        first_counters = self.read_counters()
        time.sleep(STEADY_SECONDS)
        seconds, processor_seconds, step_count, failure_count = (
            last - first for first, last in zip(first_counters, self.read_counters(), strict=True)
        )
        status = self.cluster.get_status()
        permanent_servers = self.servers[:PERMANENT_SERVER_COUNT]
        server_directories = [node.data_directory for node in self.servers]
        return {
            **measure_nodes("server", permanent_servers),
            **measure_nodes("agent", self.agents[:-DAILY_LOSS_COUNT]),
            "control_disk_bytes": sum(
                list_file_sizes(p for d in server_directories for p in d.glob("*/control-*"))
            ),
            "rendezvous_file_count": self.count_rendezvous_files(),
            "server_row_count": len(status["servers"]),
            "removed_server_row_count": len(status["removed_servers"]),
            "agent_row_count": len(status["agents"]),
            "process_count": sum(status["process_counts"].values()),
            **{key: status[key] for key in ("session_count", "checkpoint_bytes", "retained_bytes")},
            "steps_per_second": step_count / seconds,
            "failed_connections_per_second": failure_count / seconds,
            "server_processor_seconds_per_step": processor_seconds / step_count,
            **self.measure_calls(),
        }


@pytest.mark.timeout(2400)
def test_resource_use_stays_level(cluster: Cluster) -> None:
    month = Month(cluster)
    month.wait_for_steps()
    samples = []
    for day in range(1, DAY_COUNT + 1):
        month.run_day(day)
        samples.append(month.take_sample())
        print(json.dumps({"day": day, **samples[-1]}), flush=True)
    month.job.finish_and_check()
    growing_names = []
    for name in samples[0]:
        first, middle, last = (
            statistics.median(sample[name] for sample in samples[start : start + DAY_COUNT // 3])
            for start in (0, DAY_COUNT // 3, DAY_COUNT - DAY_COUNT // 3)
        )
        print(f"{name:45}{first:12.4g}{middle:12.4g}{last:12.4g}")
        if (
            name in GROWTH_LIMITS
            and last > middle * GROWTH_LIMITS[name][0] + GROWTH_LIMITS[name][1]
        ):
            growing_names.append(name)
    assert growing_names == []
