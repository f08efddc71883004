"""A `tuplelog local` cluster, and the files of its nodes."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from testbed.processes import kill_processes, list_started_pids, send_signal
from testbed.waiting import poll_until

COMMAND_TIMEOUT_SECONDS = 90
LOG_KINDS = ("control", "tuple", "chunk", "checkpoint")


class Node(NamedTuple):
    name: str
    role: str
    rack: str
    pid: int
    ip: str
    data_directory: Path

    def get_command(self) -> list[str]:
        """Returns the arguments of this running node."""
        return psutil.Process(self.pid).cmdline()

    def list_worker_pids(self) -> list[int]:
        """Lists the processes that this agent has started, and their descendants."""

        def is_worker(pid: int) -> bool:
            try:
                return psutil.Process(pid).environ().get("TUPLELOG_SOURCE_IP") == self.ip
            except psutil.Error:
                return False

        return list(filter(is_worker, list_started_pids()))

    def kill_machine(self) -> None:
        """Kills this agent and its workers, none of which sees the end of another."""
        send_signal([self.pid], signal.SIGSTOP)
        send_signal(pids := self.list_worker_pids(), signal.SIGSTOP)
        kill_processes([self.pid, *pids])

    def remove_rollback_markers(self) -> None:
        """Removes the markers of this stopped server, as a reboot does."""
        for directory in Path("/dev/shm").glob("tuplelog-markers-*"):
            # The directory may belong to another user, or be removed meanwhile.
            with contextlib.suppress(PermissionError, FileNotFoundError):
                if (directory / "data-directory").readlink() == self.data_directory.resolve():
                    shutil.rmtree(directory)


def copy_directory(source: Path, destination: Path) -> None:
    """Replaces `destination`, if it exists."""
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-aT", "--sparse=always", source, destination], check=True)


def corrupt_files(paths: Iterable[Path], generator: random.Random) -> None:
    """Overwrites 16 bytes in every 50 KB of the segments, packs and snapshots among `paths`."""
    for path in paths:
        if path.suffix in (".log", ".pack", ".snapshot"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                for offset in range(5000, path.stat().st_size - 16, 50_021):
                    file.seek(offset)
                    file.write(generator.randbytes(16))


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.client_file = directory / "client.toml"
        self.executable = "tuplelog"
        self.working_directory = directory.parent
        self.command_timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS

    def start(self, *options: str) -> None:
        """Creates the cluster, or starts its nodes that are not running."""
        self.run_checked("local", "start", "--dir", str(self.directory), *options)

    def start_node(self, name: str, arguments: list[str]) -> int:
        """Starts one node without `local start`, which starts all. Returns its pid."""
        log_path = self.directory / f"logs/{name}.log"
        command = ["sh", "-c", '"$@" >> "$0" 2>&1 & echo $!', str(log_path), *arguments]
        return int(subprocess.check_output(command, cwd=self.directory))

    def stop(self) -> None:
        self.run_checked("local", "stop", "--dir", str(self.directory))

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, "TUPLELOG_CLUSTER": str(self.client_file)}

    def run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.executable, *arguments],
            cwd=self.working_directory,
            stdin=subprocess.DEVNULL,
            env=self.get_environment(),
            capture_output=True,
            text=True,
            timeout=self.command_timeout_seconds,
        )

    def run_checked(self, *arguments: str) -> str:
        result = self.run(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def query_json(self, *arguments: object) -> Any:
        return json.loads(self.run_checked("--json", *map(str, arguments)))

    def get_status(self) -> dict[str, Any]:
        return dict(self.query_json("status"))

    def inspect_process(self, name: str) -> dict[str, Any]:
        return dict(self.query_json("process", "inspect", name))

    def get_store_ids(self) -> dict[str, str]:
        return {server["name"]: server["store"] for server in self.get_status()["servers"]}

    def wait_until_healthy(self) -> None:
        if not poll_until(lambda: self.get_status()["healthy"], COMMAND_TIMEOUT_SECONDS):
            raise TimeoutError(f"the cluster is not healthy: {self.get_status()['problems']}")

    def get_nodes(self, role: str) -> list[Node]:
        entries = json.loads((self.directory / "nodes.json").read_text())
        return [
            Node(e["name"], role, e["rack"], e["pid"], e["ip"], self.directory / e["data_dir"])
            for e in entries
            if e["role"] == role
        ]
