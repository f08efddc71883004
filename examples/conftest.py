"""A local cluster that can lose a rack or its power. It needs root and a loop device."""

import contextlib
import ctypes
import fcntl
import math
import os
import struct
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

import psutil
import pytest

from testbed.cluster import Cluster, Node
from testbed.network import CLONE_NEWNS
from testbed.waiting import wait_until

RACK_COUNT: Final = 3
# From fs/ext4/ext4.h: ends all I/O of a file system, and discards its journal and dirty pages.
EXT4_IOC_SHUTDOWN: Final = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH: Final = 2


class FaultyCluster(Cluster):
    """Each rack has a server and an agent. All their data is on one file system, at `disk`."""

    def __init__(self, directory: Path) -> None:
        self.disk = directory / "disk"
        super().__init__(self.disk / "cluster")
        # Not `disk`, where a sync of the working directory would hide a missing one.
        self.working_directory = Path.cwd()
        self.command_timeout_seconds = None
        self._image = directory / "disk.img"
        self.disk.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b4096", self._image, "16G"], check=True)

    def wait_during_job(self, condition: Callable[[], object]) -> None:
        """Wait for `condition`, which must hold before the job ends."""

        def is_satisfied() -> bool:
            if condition():
                return True
            assert self.query_json("job", "list")[0]["state"] == "running" or condition()
            return False

        wait_until(is_satisfied, math.inf, 0.1)

    def create_directory(self, name: str) -> Path:
        """Return a new, durable directory on `disk`."""
        (self.disk / name).mkdir()
        subprocess.run(["sync", "--file-system", self.disk], check=True)
        return self.disk / name

    def get_incarnations(self, space: str) -> dict[str, int]:
        rows = self.query_json("process", "list", "--space", space)
        return {row["name"]: row["incarnation"] for row in rows}

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self.disk], check=True)

    def start(self, *options: str) -> None:
        super().start("--agents", str(RACK_COUNT), *options, "--", "--disk-quota=1GiB")

    def stop(self) -> None:
        if self.disk.is_mount():
            self._kill_processes(self._pause_nodes(lambda node: True))
            self._unmount()

    def kill_rack_of(self, process_name: str) -> None:
        """Kill the server, the agent and the workers of a rack at the same instant."""
        agent = self.inspect_process(process_name)["agent"]
        (rack,) = [node.rack for node in self.get_nodes("agent") if node.name == agent]
        self._kill_processes(self._pause_nodes(lambda node: node.rack == rack))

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

    def _pause_nodes(self, is_selected: Callable[[Node], bool]) -> list[psutil.Process]:
        """Pause the selected nodes that still run, and their descendants, and return them all."""
        paused: list[psutil.Process] = []

        def pause_tree(process: psutil.Process) -> None:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
                paused.append(process)
                for child in process.children():
                    pause_tree(child)

        for node in filter(is_selected, self.get_nodes("server") + self.get_nodes("agent")):
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(node.pid)
                if any(str(self.disk) in argument for argument in process.cmdline()):
                    pause_tree(process)
        return paused

    def _kill_processes(self, processes: list[psutil.Process]) -> None:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()

    def _unmount(self) -> None:
        """Wait until the killed processes have closed their files."""
        command = ["umount", self.disk]
        wait_until(
            lambda: subprocess.run(command, capture_output=True).returncode == 0, math.inf, 0.1
        )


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
