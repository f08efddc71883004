"""A `tuplelog local` cluster, and the faults that can be applied to its nodes."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import permutations
from pathlib import Path
from typing import Any, NamedTuple

COMMAND_TIMEOUT_SECONDS = 90
LOG_KINDS = ("control", "tuple", "chunk")


class Node(NamedTuple):
    name: str
    role: str
    rack: str
    pid: int
    ip: str
    data_directory: Path

    def get_command(self) -> list[str]:
        """Returns the arguments of this running node."""
        return Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")[:-1]

    def remove_rollback_markers(self) -> None:
        """Removes the markers of this stopped server, as a reboot does."""
        for directory in Path("/dev/shm").glob("tuplelog-markers-*"):
            # The directory may belong to another user, or be removed meanwhile.
            with contextlib.suppress(PermissionError, FileNotFoundError):
                if (directory / "data-directory").readlink() == self.data_directory.resolve():
                    shutil.rmtree(directory)


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def send_signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def is_running(pid: int) -> bool:
    return Path(f"/proc/{pid}").exists()


def wait_for_exit(pids: list[int]) -> None:
    if not wait_until(lambda: not any(map(is_running, pids)), COMMAND_TIMEOUT_SECONDS):
        raise TimeoutError(f"the processes {pids} did not exit")


def kill_processes(pids: Iterable[int]) -> None:
    pids = list(pids)
    send_signal(pids, signal.SIGKILL)
    wait_for_exit(pids)


@contextlib.contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


@contextlib.contextmanager
def throttle_process(pid: int) -> Iterator[None]:
    """Lets `pid` run for 5 ms in every 65, so that clients forward their calls for that server."""

    def alternate_signals() -> None:
        while not is_done.wait(0.005):
            with pause_processes([pid]):
                time.sleep(0.06)

    is_done, thread = threading.Event(), threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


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


def select_link(first_ip: str, second_ip: str) -> list[str]:
    """Returns the nftables selectors of both directions."""
    return [f"ip saddr {a} ip daddr {b}" for a, b in permutations((first_ip, second_ip))]


@contextlib.contextmanager
def drop_packets(*selectors: str) -> Iterator[None]:
    """Drops what any of the nftables `selectors` matches, in the namespace of the audit."""
    rules = "".join(f"{selector} drop; " for selector in selectors)
    table = f"table ip audit {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "audit"], check=True)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.client_file = directory / "client.toml"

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
            ["tuplelog", *arguments],
            env=self.get_environment(),
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )

    def run_checked(self, *arguments: str) -> str:
        result = self.run(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_checked("status", "--json")))

    def inspect_process(self, name: str) -> dict[str, Any]:
        return dict(json.loads(self.run_checked("process", "inspect", name, "--json")))

    def get_store_ids(self) -> dict[str, str]:
        return {server["name"]: server["store"] for server in self.get_status()["servers"]}

    def wait_until_healthy(self) -> None:
        if not wait_until(lambda: self.get_status()["healthy"], COMMAND_TIMEOUT_SECONDS):
            raise TimeoutError(f"the cluster is not healthy: {self.get_status()['problems']}")

    def get_nodes(self, role: str) -> list[Node]:
        entries = json.loads((self.directory / "nodes.json").read_text())
        return [
            Node(e["name"], role, e["rack"], e["pid"], e["ip"], self.directory / e["data_dir"])
            for e in entries
            if e["role"] == role
        ]
