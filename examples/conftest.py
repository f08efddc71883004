"""A local cluster that can lose a rack or its power. It needs root and a loop device."""

import contextlib
import ctypes
import fcntl
import json
import os
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final

import psutil
import pytest

RACK_COUNT: Final = 3
CLONE_NEWNS: Final = 0x20000
# From fs/ext4/ext4.h: ends all I/O of a file system, and discards its journal and dirty pages.
EXT4_IOC_SHUTDOWN: Final = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH: Final = 2


class FaultyCluster:
    """Each rack has a server and an agent. All their data is on one file system, at `disk`."""

    def __init__(self, directory: Path) -> None:
        self.disk = directory / "disk"
        self.cluster_file = self.disk / "cluster/client.toml"
        self._image = directory / "disk.img"
        self.disk.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b4096", self._image, "16G"], check=True)

    def run_command(self, *arguments: object) -> Any:
        command = ["tuplelog", "--json", "--cluster", *map(str, [self.cluster_file, *arguments])]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        assert result.returncode == 0, result.stdout
        return json.loads(result.stdout)

    def wait_until(self, condition: Callable[[], object]) -> None:
        """Wait for `condition`, which must hold before the job ends."""
        while not condition():
            assert self.run_command("job", "list")[0]["state"] == "running" or condition()
            time.sleep(0.1)

    def create_directory(self, name: str) -> Path:
        """Return a new, durable directory on `disk`."""
        (self.disk / name).mkdir()
        subprocess.run(["sync", "--file-system", self.disk], check=True)
        return self.disk / name

    def get_incarnations(self, space: str) -> dict[str, int]:
        rows = self.run_command("process", "list", "--space", space)
        return {row["name"]: row["incarnation"] for row in rows}

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self.disk], check=True)

    def start(self) -> None:
        options = ["--agents", RACK_COUNT, "--", "--disk-quota=1GiB"]
        self.run_command("local", "start", "--dir", self.cluster_file.parent, *options)

    def stop(self) -> None:
        if self.disk.is_mount():
            self._kill_processes(self._pause_nodes(lambda node: True))
            self._unmount()

    def kill_rack_of(self, process_name: str) -> None:
        """Kill the server, the agent and the workers of a rack at the same instant."""
        agent = self.run_command("process", "inspect", process_name)["agent"]
        (rack,) = [node["rack"] for node in self._list_nodes() if node["name"] == agent]
        self._kill_processes(self._pause_nodes(lambda node: node["rack"] == rack))

    def cycle_power(self) -> None:
        self.cut_power()
        self.start()

    def cut_power(self) -> None:
        """Kill every node and worker, and discard all unsynced writes. `disk` stays readable."""
        processes = self._pause_nodes(lambda node: True)
        descriptor = os.open(self.disk, os.O_RDONLY)
        assert os.fstat(descriptor).st_dev != self._image.stat().st_dev
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self._kill_processes(processes)
        self._unmount()
        self.mount()

    def _list_nodes(self) -> Any:
        return json.loads(self.cluster_file.with_name("nodes.json").read_text())

    def _pause_nodes(self, is_selected: Callable[[Any], bool]) -> list[psutil.Process]:
        """Pause the selected nodes that still run, and their descendants, and return them all."""
        paused: list[psutil.Process] = []

        def pause_tree(process: psutil.Process) -> None:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
                paused.append(process)
                for child in process.children():
                    pause_tree(child)

        for node in filter(is_selected, self._list_nodes()):
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(node["pid"])
                if any(str(self.disk) in argument for argument in process.cmdline()):
                    pause_tree(process)
        return paused

    def _kill_processes(self, processes: list[psutil.Process]) -> None:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()

    def _unmount(self) -> None:
        """Wait until the killed processes have closed their files."""
        while subprocess.run(["umount", self.disk], capture_output=True).returncode != 0:
            time.sleep(0.1)


@pytest.fixture
def faulty_cluster() -> Iterator[FaultyCluster]:
    if os.geteuid() != 0 or not Path("/dev/loop-control").exists():
        pytest.skip("mounting a file system needs root and a loop device")
    # A mount namespace that another test creates meanwhile would keep the file system mounted.
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    # A short path, because agents create sockets below it.
    with tempfile.TemporaryDirectory(prefix="power-") as directory:
        cluster = FaultyCluster(Path(directory))
        try:
            cluster.mount()
            cluster.start()
            yield cluster
        finally:
            cluster.stop()
