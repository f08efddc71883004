"""Shards that block beside an intact majority, and repairs and drains of further drives."""

import collections
import json
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from testbed.cluster import Cluster, Node
from testbed.network import run_shell
from testbed.processes import kill_processes, kill_started_processes
from testbed.space import create_command
from testbed.waiting import poll_until, wait_until

SETUP_TIMEOUT_SECONDS = 180
#: A majority serves after about 3 s.
RECOVERY_TIMEOUT_SECONDS = 25
#: A peer is excluded after 3 s of silence.
EXCLUSION_SECONDS = 10

PRODUCER = """
    import sys, time, tuplelog
    with tuplelog.open(space="results", name=f"producer-{time.monotonic_ns()}") as process:
        for index in range(int(sys.argv[1])):
            process.put((process.name, index, bytes([index % 256]) * int(sys.argv[2])))
"""


class Servers:
    """Servers that start one at a time, each with its own options and file systems."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.nodes: list[Node] = []
        self.commands: list[list[str]] = []
        self.volumes: list[Path] = []

    def initialize_cluster(self, count: int, *options: str) -> None:
        counts = ["--servers", str(count), "--max-servers", str(count)]
        self.cluster.run_checked("init", "--dir", str(self.cluster.directory), *counts, *options)
        (self.cluster.directory / "logs").mkdir()

    def mount_volume(self, size: str) -> Path:
        """Returns an empty directory on a new ext4 file system."""
        path = self.cluster.working_directory / f"volume-{len(self.volumes)}"
        run_shell(f"""
            mkdir {path}; truncate --size {size} {path}.img
            mkfs.ext4 -q -m 0 -J size=16 {path}.img
            mount -o loop,discard {path}.img {path}; rm {path}.img; mkdir {path}/tuplelog
        """)
        self.volumes.append(path)
        return path / "tuplelog"

    def add_server(self, *options: object, rack: str = "", directory: Path | None = None) -> None:
        index = len(self.nodes)
        name, ip = f"server-{index}", f"127.0.1.{index + 1}"
        directory = directory or self.cluster.directory / "data" / name
        command = f"tuplelog server --cluster server.toml --data-dir {directory} --name {name}"
        command += f" --rack {rack or name} --listen {ip} --threads 2"
        self.commands.append([*command.split(), *map(str, options)])
        self.nodes.append(Node(name, "server", rack or name, 0, ip, directory))
        self.start_server(index)

    def start_server(self, index: int) -> None:
        pid = self.cluster.start_node(self.nodes[index].name, self.commands[index])
        self.nodes[index] = self.nodes[index]._replace(pid=pid)

    def kill_server(self, index: int) -> None:
        kill_processes([self.nodes[index].pid])

    def reboot_server(self, index: int) -> None:
        self.kill_server(index)
        self.nodes[index].remove_rollback_markers()
        self.start_server(index)

    def is_healthy(self) -> bool:
        return bool(json.loads(self.cluster.run("--json", "status").stdout or "{}").get("healthy"))

    def put_tuples(self, timeout_seconds: float, count: int = 50, size: int = 1) -> bool:
        """Returns whether an open and `count` puts of `size` bytes complete in time."""
        command = create_command(PRODUCER, count, size)[1:]
        environment = self.cluster.get_environment()
        try:
            return subprocess.run(command, env=environment, timeout=timeout_seconds).returncode == 0
        except subprocess.TimeoutExpired:
            return False

    def require_puts(self, count: int = 50, size: int = 1) -> None:
        if not self.put_tuples(SETUP_TIMEOUT_SECONDS, count, size):
            pytest.skip(f"the set-up could not put {count} tuples of {size} bytes")

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, SETUP_TIMEOUT_SECONDS, 0.5)


@pytest.fixture
def servers(cluster: Cluster) -> Iterator[Servers]:
    yield (servers := Servers(cluster))
    kill_started_processes()
    for path in servers.volumes:
        run_shell(f"umount --lazy {path}")


def test_control_shard_serves_after_a_rack_loss_and_a_reboot(
    servers: Servers, is_control: bool
) -> None:
    """The lost rack has two of the five control voters, or one in the control."""
    servers.initialize_cluster(6, "--repair-delay", "10m")
    for index in range(6):
        servers.add_server(rack=f"rack-{index % 3}")
    servers.wait_until_healthy()
    servers.require_puts()
    shards = servers.cluster.get_status()["shards"]
    names = [name for shard in shards if shard["name"] == "control-0" for name in shard["servers"]]
    voters = [node for node in servers.nodes if node.name in names]
    if len(voters) != 5:
        pytest.skip(f"the voters of control-0 are {names}, expected 5")
    rack, _ = collections.Counter(node.rack for node in voters).most_common()[-is_control]
    kill_processes(node.pid for node in servers.nodes if node.rack == rack)
    servers.require_puts()
    time.sleep(EXCLUSION_SECONDS)
    servers.reboot_server(servers.nodes.index(next(node for node in voters if node.rack != rack)))
    assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS)


def test_server_with_a_replaced_drive_is_rebuilt_beside_a_half_full_one(
    servers: Servers, is_control: bool
) -> None:
    """The chunk drives are 55% full, or 31% in the control."""
    servers.initialize_cluster(3, "--repair-delay", "5s")
    directories = [servers.cluster.working_directory / f"checkpoints-{i}" for i in range(3)]
    for directory in directories:
        directory.mkdir()
        chunk_directory = servers.mount_volume("600M")
        servers.add_server("--chunk-dir", chunk_directory, "--checkpoint-dir", directory)
    servers.wait_until_healthy()
    servers.require_puts(120 if is_control else 280, 1_000_000)
    servers.kill_server(1)
    wait_until(lambda: not servers.is_healthy())
    shutil.rmtree(directories[1])
    directories[1].mkdir()
    servers.start_server(1)
    assert poll_until(servers.is_healthy, 45, 0.5)


def test_drain_leaves_space_on_the_chunk_drives(servers: Servers, is_control: bool) -> None:
    """Four drives are 60% full. In the control, each has a whole data directory."""
    servers.initialize_cluster(4, "--chunk-shards", "16")
    for _ in range(4):
        drive = servers.mount_volume("700M")
        if is_control:
            servers.add_server(directory=drive)
        else:
            servers.add_server("--chunk-dir", drive, "--checkpoint-dir", drive)
    servers.wait_until_healthy()
    servers.require_puts(1024, 500_000)

    def has_full_server() -> bool:
        return "full" in str(servers.cluster.get_status()["problems"])

    if poll_until(has_full_server, 3):
        pytest.skip("a server is full before the drain")
    servers.cluster.run_checked("node", "drain", "server-0")
    assert not poll_until(has_full_server, 40, 0.5)
