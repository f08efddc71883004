"""Restored machines, copied clusters, and servers that have lost their file lock."""

import contextlib
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

import pytest

import tuplelog
from testbed.cluster import Cluster, copy_directory
from testbed.processes import (
    is_running,
    kill_processes,
    pause_processes,
    send_signal,
    wait_for_exit,
)
from testbed.space import SERVER_OPTIONS, Space, create_block, expect_error
from testbed.waiting import poll_until, wait_until

TEMPLATE = ("block", int, bytes)
BLOCKS = [create_block(index, 50_000 if index % 10 == 0 else 500) for index in range(100)]


class Servers(contextlib.ExitStack):
    """A cluster with `BLOCKS`, whose servers can be started one by one."""

    def __init__(self, space: Space) -> None:
        super().__init__()
        self.cluster = Cluster(space.cluster.directory.with_name(space.name))
        self.cluster.start("--", *SERVER_OPTIONS)
        self.space, self.nodes = Space(self.cluster, space.name), self.cluster.get_nodes("server")
        self.pids = [node.pid for node in self.nodes]
        self._commands = [node.get_command() for node in self.nodes]
        self.callback(self.reboot, 0, 1, 2)
        with self.space.open("producer") as producer:
            producer.put_many(BLOCKS)
        self.cluster.wait_until_healthy()

    def start(self, *indexes: int) -> None:
        for index in indexes:
            name = self.nodes[index].name
            self.pids[index] = self.cluster.start_node(name, self._commands[index])

    def add_drive(self, index: int) -> Path:
        """Rebuilds a server with its chunk logs in a further directory, which it returns."""
        kill_processes([self.pids[index]])
        shutil.rmtree(self.nodes[index].data_directory)
        (drive := self.nodes[index].data_directory.with_name("drive")).mkdir()
        self._commands[index] += ["--chunk-dir", str(drive)]
        old_store = self.cluster.get_store_ids()[self.nodes[index].name]
        self.start(index)
        wait_until(lambda: self.cluster.run("node", "declare-lost", old_store).returncode == 0)
        self.cluster.wait_until_healthy()
        return drive

    def stop(self, *indexes: int) -> None:
        """Stops the servers cleanly, in turn."""
        for index in indexes:
            send_signal([self.pids[index]], signal.SIGTERM)
            wait_for_exit([self.pids[index]])
            time.sleep(2)

    def reboot(self, *indexes: int) -> None:
        """Leaves the servers stopped."""
        kill_processes(self.pids[index] for index in indexes)
        for index in indexes:
            self.nodes[index].remove_rollback_markers()


def test_restored_machine(space: Space) -> None:
    """Server 2 misses the takes, and server 0 forgets them."""
    with Servers(space) as servers:
        space, directory = servers.space, servers.nodes[0].data_directory
        kill_processes([servers.pids[2]])
        with pause_processes([servers.pids[0]]):
            copy_directory(directory, directory.with_name("backup"))
        with space.open("first") as taker:
            for index in range(1, len(BLOCKS)):
                taker.take(("block", index, bytes))
        servers.reboot(0, 1)
        copy_directory(directory.with_name("backup"), directory)
        # The first start must leave no rollback marker that vouches for the second.
        for _ in range(2):
            kill_processes(servers.pids)
            servers.start(0, 2)
            with expect_error(tuplelog.UnavailableError):
                space.open("second", deadline=6).try_take(TEMPLATE)
        servers.start(1)
        assert space.read_all(TEMPLATE) == BLOCKS[:1], "the blocks differ"
        servers.cluster.wait_until_healthy()


@pytest.mark.parametrize("part", ["data-directory", "chunk-drive"])
@pytest.mark.parametrize("is_readmission_known", [True, False])
def test_old_copy_with_an_exclusion(
    cluster: Cluster, part: str, is_readmission_known: bool
) -> None:
    """Server 0 forgets that it has readmitted server 2 and committed with it alone."""
    with Servers(Space(cluster, "data")) as servers:
        is_drive = part == "chunk-drive"
        directory = servers.add_drive(0) if is_drive else servers.nodes[0].data_directory
        kill_processes([servers.pids[2]])
        assert servers.space.read_all(TEMPLATE) == BLOCKS
        time.sleep(6)
        with pause_processes([servers.pids[0]]):
            copy_directory(directory, directory.with_name("backup"))
        if is_readmission_known:
            servers.start(2)
            servers.cluster.wait_until_healthy()
        kill_processes([servers.pids[1]])
        if not is_readmission_known:
            servers.start(2)
        new_blocks = [create_block(index, 50_000) for index in range(100, 150)]
        with servers.space.open("second") as producer:
            producer.put_many(new_blocks)
        servers.reboot(0, 1, 2)
        copy_directory(directory.with_name("backup"), directory)
        servers.start(0, 1)
        with expect_error(tuplelog.UnavailableError):
            servers.space.open("reader", deadline=15).read_all(TEMPLATE)
        servers.start(2)
        assert servers.space.read_all(TEMPLATE) == BLOCKS + new_blocks, "the blocks differ"


def test_lost_server_after_reboot(space: Space) -> None:
    """declare-lost needs no control shard."""
    with Servers(space) as servers:
        servers.reboot(0, 1, 2)
        servers.start(1, 2)
        with expect_error(tuplelog.UnavailableError):
            servers.space.open(deadline=5)
        # After a power loss, nothing shows that neither directory is an old copy.
        command = ("node", "declare-lost", servers.nodes[0].name)
        result = servers.cluster.run(*command)
        assert result.returncode == 1, result
        assert "--accept-data-loss" in result.stderr, result
        servers.cluster.run_checked(*command, "--accept-data-loss")
        assert servers.space.read_all(TEMPLATE) == BLOCKS, "the blocks differ"


def test_lost_server_after_clean_stops(space: Space) -> None:
    """Server 0 misses the takes, and one of the servers that have them is lost."""
    for lost_index in (1, 2):
        with Servers(Space(space.cluster, f"{space.name}-{lost_index}")) as servers:
            servers.stop(0)
            with servers.space.open("taker") as taker:
                taker.take_each([("block", index, bytes) for index in range(1, len(BLOCKS))])
            servers.stop(1, 2)
            servers.reboot(0, 1, 2)
            servers.start(0, 3 - lost_index)
            assert servers.space.read_all(TEMPLATE) == BLOCKS[:1], "the blocks differ"


def declare_only_current_copy(space: Space, is_copy_clean: bool, is_last_stop_clean: bool) -> None:
    """Server 0 misses the takes, server 1 forgets them, and server 2 is declared lost."""
    name = f"{space.name}-{is_copy_clean}-{is_last_stop_clean}"
    with Servers(Space(space.cluster, name)) as servers:
        directory = servers.nodes[1].data_directory
        backup = directory.with_name("backup")
        if is_copy_clean:
            servers.stop(0, 1)
            copy_directory(directory, backup)
            servers.start(1)
        else:
            servers.stop(0)
            with pause_processes([servers.pids[1]]):
                copy_directory(directory, backup)
        with servers.space.open("taker") as taker:
            taker.take_each([("block", index, bytes) for index in range(1, len(BLOCKS))])
        if is_last_stop_clean:
            servers.stop(1, 2)
        servers.reboot(0, 1, 2)
        copy_directory(backup, directory)
        # No start or clean stop of the old copy may vouch for it.
        for attempt in range(3):
            servers.start(0, 1)
            time.sleep(3)
            result = servers.cluster.run("node", "declare-lost", servers.nodes[2].name)
            assert "--accept-data-loss" in result.stderr, f"attempt {attempt}: {result}"
            assert result.returncode == 1, f"attempt {attempt}: {result}"
            servers.stop(0, 1)
            servers.reboot(0, 1)
        servers.start(0, 1, 2)
        assert servers.space.read_all(TEMPLATE) == BLOCKS[:1], "the blocks differ"


def test_old_copy_after_clean_stops(space: Space) -> None:
    """No clean stop vouches for an old copy."""
    for is_copy_clean, is_last_stop_clean in product((True, False), repeat=2):
        declare_only_current_copy(space, is_copy_clean, is_last_stop_clean)


def test_lost_file_lock(space: Space) -> None:
    """The servers are paused within a stream of puts, and resume beside their successors."""

    def put_blocks() -> None:
        with servers.space.open("stream", deadline=60) as producer:
            while not is_done:
                block = create_block(len(blocks), 50_000 if len(blocks) % 10 == 0 else 500)
                producer.put(block)
                blocks.append(block)

    def wait_for_puts() -> None:
        expected_count = len(blocks) + 100
        assert poll_until(lambda: len(blocks) > expected_count, 60), "the puts have stopped"

    blocks, is_done = list(BLOCKS), False
    items = [("item", index, 0) for index in range(3000)]
    with Servers(space) as servers, ThreadPoolExecutor() as executor:
        stream = executor.submit(put_blocks)
        try:
            for index in range(3):
                wait_for_puts()
                with pause_processes(old_pids := list(servers.pids)):
                    for node in servers.nodes:
                        (node.data_directory / "lock").unlink()
                    servers.start(0, 1, 2)
                    with servers.space.open(f"producer-{index}", deadline=60) as producer:
                        producer.put_many(items[index::3])
                wait_until(lambda: not any(map(is_running, old_pids)), 30)
        finally:
            is_done = True
        stream.result()
        kill_processes(servers.pids)
        servers.start(0, 1, 2)
        assert servers.space.read_all(TEMPLATE) == blocks, "the blocks differ"
        assert servers.space.read_all(("item", int, int)) == items, "the items differ"
        servers.cluster.wait_until_healthy()


def test_paused_predecessor(space: Space) -> None:
    """The kernel keeps the connections to a paused server alive."""
    with Servers(space) as servers, servers.space.open(deadline=60) as process:
        assert sorted(process.read_all(TEMPLATE)) == BLOCKS, "the blocks differ"
        with pause_processes(list(servers.pids)):
            for node in servers.nodes:
                (node.data_directory / "lock").unlink()
            servers.start(0, 1, 2)
            assert sorted(process.read_all(TEMPLATE)) == BLOCKS, "the blocks differ"


def test_copied_cluster(space: Space) -> None:
    """A cluster and its restored backup stay separate."""
    original, copy = space.cluster, Cluster(space.cluster.directory.with_name("copied-cluster"))
    with space.open("producer") as producer:
        producer.put_many(BLOCKS)
    store_ids = original.get_store_ids()
    original.stop()
    backup = copy.directory.with_name("copied-cluster-backup")
    for arguments in [
        ["backup", "--dir", original.directory, backup],
        ["restore", backup, "--dir", copy.directory],
    ]:
        subprocess.run(["tuplelog", *map(str, arguments)], check=True, capture_output=True)
    copy.start()
    with Space(copy, space.name).open("taker") as taker:
        taker.take_each([("block", index, bytes) for index in range(1, len(BLOCKS))])
    copy.stop()
    original.start()
    assert space.read_all(TEMPLATE) == BLOCKS, "the blocks of the original differ"
    copy.start()
    assert Space(copy, space.name).read_all(TEMPLATE) == BLOCKS[:1], "the copy differs"
    assert space.read_all(TEMPLATE) == BLOCKS, "the original differs while the copy runs"
    copy.stop()
    original.wait_until_healthy()
    assert original.get_store_ids() == store_ids


def test_old_copy_after_a_start_without_the_rendezvous_directory(cluster: Cluster) -> None:
    """The file system of that directory is mounted just after the start of server 0."""
    with Servers(Space(cluster, "data")) as servers:
        directory = servers.nodes[0].data_directory
        rendezvous = servers.cluster.directory / "rendezvous"
        kill_processes([servers.pids[2]])
        # Server 0 can be verified without server 2 only after it has excluded it.
        time.sleep(8)
        servers.stop(0)
        copy_directory(directory, directory.with_name("backup"))
        with pause_processes([servers.pids[1]]):
            rendezvous.rename(rendezvous.with_name("unmounted"))
            servers.start(0)
            time.sleep(2)
            with pause_processes([servers.pids[0]]):
                shutil.rmtree(rendezvous, ignore_errors=True)
                rendezvous.with_name("unmounted").rename(rendezvous)
        with servers.space.open("taker") as taker:
            taker.take_each([("block", index, bytes) for index in range(1, len(BLOCKS))])
        servers.reboot(0, 1)
        copy_directory(directory.with_name("backup"), directory)
        servers.start(0, 2)
        with expect_error(tuplelog.UnavailableError):
            servers.space.open("second", deadline=15).try_take(TEMPLATE)
        servers.start(1)
        assert servers.space.read_all(TEMPLATE) == BLOCKS[:1], "the blocks differ"
