"""An intact majority serves, and repairs and drains of further drives end."""

import collections
import contextlib
import json
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from testbed.cluster import Cluster, Node
from testbed.network import run_shell
from testbed.processes import kill_processes, kill_started_processes
from testbed.space import create_command
from testbed.waiting import poll_until, wait_until

SETUP_TIMEOUT_SECONDS = 180
#: A majority serves after about 3 s.
RECOVERY_TIMEOUT_SECONDS = 25
#: A peer is excluded after 3 s of silence. A second fault follows after this time, in any state.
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
        assert self.put_tuples(SETUP_TIMEOUT_SECONDS, count, size)

    def wait_for_exclusions(self, shard_count: int) -> None:
        """Waits until two replicas of each shard have a token."""
        directory = self.cluster.directory / "rendezvous/tokens"

        def has_tokens() -> bool:
            return len(list(directory.glob("?" * 16))) >= 2 * shard_count

        wait_until(has_tokens, SETUP_TIMEOUT_SECONDS)
        # A replica writes its record one tick later.
        self.require_puts()
        time.sleep(1)

    def start_three_servers(self, has_volumes: bool) -> int:
        """Returns the number of shards."""
        self.initialize_cluster(3)
        for _ in range(3):
            self.add_server(directory=self.mount_volume("1G") if has_volumes else None)
        self.wait_until_healthy()
        self.require_puts()
        return len(self.cluster.get_status()["shards"])

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, SETUP_TIMEOUT_SECONDS, 0.5)


@pytest.fixture
def servers(cluster: Cluster) -> Iterator[Servers]:
    yield (servers := Servers(cluster))
    kill_started_processes()
    for path in servers.volumes:
        run_shell(f"umount --lazy {path}")


@contextlib.contextmanager
def freeze_volume(path: Path) -> Iterator[None]:
    run_shell(f"fsfreeze --freeze {path}")
    try:
        yield
    finally:
        run_shell(f"fsfreeze --unfreeze {path}")


def test_majority_serves_after_a_reboot_beside_a_hung_disk(servers: Servers) -> None:
    # A server on the file system of the rendezvous directory would redeem no token.
    servers.start_three_servers(has_volumes=True)
    with freeze_volume(servers.volumes[0]):
        servers.require_puts()
        time.sleep(EXCLUSION_SECONDS)
        servers.reboot_server(1)
        assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS)
    servers.wait_until_healthy()


def test_printed_command_continues_after_a_disk_hangs_during_a_reboot(servers: Servers) -> None:
    servers.start_three_servers(has_volumes=True)

    def run_printed_command() -> bool:
        status = json.loads(servers.cluster.run("--json", "status").stdout or "{}")
        for command in re.findall(r"`tuplelog (node declare-lost [^`]*)`", str(status)):
            # Until server-1 listens, the status may name it.
            if command == "node declare-lost server-0 --damaged-replicas --accept-data-loss":
                servers.cluster.run_checked(*command.split())
                return True
        return False

    servers.kill_server(1)
    with freeze_volume(servers.volumes[0]):
        servers.reboot_server(1)
        wait_until(run_printed_command, 60, 0.5)
        # Each log reports its stall by itself, so the command may be printed again.
        wait_until(lambda: not run_printed_command() and servers.put_tuples(10), 120)
    servers.wait_until_healthy()


@pytest.mark.parametrize(
    "change", ["chmod -R o-rwx tokens", "cp -a tokens copy; cp -aT copy tokens", "rm tokens/*"]
)
def test_majority_serves_after_a_change_of_the_tokens(servers: Servers, change: str) -> None:
    """The files change while one server is down. Another one crashes before it returns."""
    shard_count = servers.start_three_servers(has_volumes=False)
    servers.kill_server(2)
    servers.wait_for_exclusions(shard_count)
    script = f"cd {servers.cluster.directory}/rendezvous; {change}"
    if change.startswith("rm"):
        run_shell(script)
        servers.wait_for_exclusions(shard_count)
        servers.kill_server(0)
    else:
        servers.kill_server(0)
        run_shell(script)
    servers.start_server(2)
    servers.require_puts()


def test_majority_serves_after_a_chmod_of_the_rendezvous_files(servers: Servers) -> None:
    """The files change while one server is down and two run. One crashes before it returns."""
    servers.start_three_servers(has_volumes=False)
    servers.kill_server(2)
    time.sleep(EXCLUSION_SECONDS)
    command = ["chmod", "-R", "o-rwx", str(servers.cluster.directory / "rendezvous")]
    # It fails for a temporary file that a server has renamed meanwhile.
    wait_until(lambda: subprocess.run(command).returncode == 0)
    servers.require_puts()
    servers.kill_server(0)
    servers.start_server(2)
    assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS)


def test_control_shard_serves_after_a_rack_loss_and_a_reboot(servers: Servers) -> None:
    """The lost rack has two of the five control voters."""
    servers.initialize_cluster(6, "--repair-delay", "10m")
    for index in range(6):
        servers.add_server(rack=f"rack-{index % 3}")
    servers.wait_until_healthy()
    servers.require_puts()

    def get_control_shard() -> Any:
        status = json.loads(servers.cluster.run("--json", "status").stdout or "{}")
        return next((own for own in status.get("shards", []) if own["name"] == "control-0"), {})

    wait_until(lambda: get_control_shard().get("current_replica_count") == 5)
    names = wait_until(get_control_shard)["servers"]
    voters = [node for node in servers.nodes if node.name in names]
    rack, _ = collections.Counter(node.rack for node in voters).most_common()[0]
    kill_processes(node.pid for node in servers.nodes if node.rack == rack)
    servers.require_puts()
    time.sleep(EXCLUSION_SECONDS)
    servers.reboot_server(servers.nodes.index(next(node for node in voters if node.rack != rack)))
    assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS)


def test_server_with_a_replaced_drive_is_rebuilt_beside_a_half_full_one(servers: Servers) -> None:
    """The chunk drives are 55% full."""
    servers.initialize_cluster(3, "--repair-delay", "5s")
    directories = [servers.cluster.working_directory / f"checkpoints-{i}" for i in range(3)]
    for directory in directories:
        directory.mkdir()
        chunk_directory = servers.mount_volume("600M")
        servers.add_server("--chunk-dir", chunk_directory, "--checkpoint-dir", directory)
    servers.wait_until_healthy()
    servers.require_puts(280, 1_000_000)
    servers.kill_server(1)
    wait_until(lambda: not servers.is_healthy())
    shutil.rmtree(directories[1])
    directories[1].mkdir()
    servers.start_server(1)
    assert poll_until(servers.is_healthy, 45, 0.5)


def test_drain_leaves_space_on_the_chunk_drives(servers: Servers) -> None:
    """Four drives are 60% full, so they cannot take all replicas of one."""
    servers.initialize_cluster(4, "--chunk-shards", "16")
    for _ in range(4):
        drive = servers.mount_volume("700M")
        servers.add_server("--chunk-dir", drive, "--checkpoint-dir", drive)
    servers.wait_until_healthy()
    servers.require_puts(1024, 500_000)

    def has_full_server(status: Any) -> bool:
        return "full" in str(status["problems"])

    wait_until(lambda: not has_full_server(servers.cluster.get_status()), SETUP_TIMEOUT_SECONDS)
    servers.cluster.run_checked("node", "drain", "server-0")

    def has_stopped() -> bool:
        status = servers.cluster.get_status()
        assert not has_full_server(status), status["problems"]
        shards = status["shards"]
        names = [shard["name"] for shard in shards if "server-0" in shard["servers"]]
        assert any(name.startswith("chunk") for name in names)
        is_moving = any(len(shard["servers"]) > 3 for shard in shards)
        return not is_moving and all(name.startswith("chunk") for name in names)

    wait_until(has_stopped, 120, 0.5)
    servers.require_puts(1, 500_000)
    assert not poll_until(lambda: has_full_server(servers.cluster.get_status()), 40, 0.5)


def test_crashed_server_starts_while_the_rendezvous_directory_has_no_inodes(
    servers: Servers,
) -> None:
    servers.initialize_cluster(3)
    path = servers.cluster.directory / "rendezvous"
    run_shell(f"""
        cp -a {path} {path}.copy; mount -t tmpfs -o nr_inodes=500,mode=700 none {path}
        cp -aT {path}.copy {path}
    """)
    servers.volumes.append(path)
    for _ in range(3):
        servers.add_server()
    servers.wait_until_healthy()
    kill_processes(node.pid for node in servers.nodes)
    run_shell(f"cd {path}; ! touch $(seq -f filler-%g 500) 2>/dev/null")
    # Each gets another address.
    for index, command in enumerate(servers.commands):
        command[command.index("--listen") + 1] = f"127.0.2.{index + 1}"
        servers.start_server(index)
    servers.require_puts()


def test_printed_command_restores_a_running_server_that_is_declared_lost(servers: Servers) -> None:
    servers.start_three_servers(has_volumes=False)
    servers.kill_server(1)
    wait_until(lambda: servers.cluster.run("node", "declare-lost", "server-1").returncode == 0)
    servers.start_server(1)

    def find_command() -> re.Match[str] | None:
        status = servers.cluster.run("--json", "status").stdout
        return re.search(r"server-1 is running[^`]*`tuplelog ([^`]*)`", status)

    servers.cluster.run_checked(*wait_until(find_command)[1].split())
    servers.wait_until_healthy()
