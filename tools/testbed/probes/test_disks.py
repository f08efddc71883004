"""Damaged disks, and the disk quota."""

import contextlib
import hashlib
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tuplelog
from testbed.cluster import LOG_KINDS, Cluster, copy_directory, corrupt_files
from testbed.processes import kill_processes
from testbed.space import DISK_QUOTA_BYTES, MIB, SERVER_OPTIONS, Space, create_block

TEMPLATE = ("block", int, bytes)
PRODUCER_COUNT = 200


def put_blocks(space: Space, indexes: range) -> list[tuple[str, int, bytes]]:
    """Each block has a process and a checkpoint, so that every kind of log grows."""
    blocks = [create_block(index, 100_000 if index % 2 else 10_000) for index in indexes]
    for block in blocks:
        process = space.open(f"producer-{block[1]}")
        process.put(block)
        process.checkpoint(block[2], wait=True)
        process.close()
    return blocks


def verify_blocks(space: Space, blocks: list[tuple[str, int, bytes]]) -> None:
    assert space.read_all(TEMPLATE) == blocks, "the blocks differ"
    for _, index, data in blocks:
        process = space.open(f"producer-{index}")
        assert process.restored_checkpoint == data, f"checkpoint {index} differs"
        process.close()


def test_corrupt_logs(space: Space) -> None:
    """Damages all servers at once. In four rounds each loses each of its logs."""
    cluster, blocks = space.cluster, []
    store_ids = cluster.get_store_ids()
    for offset in range(len(LOG_KINDS)):
        blocks += put_blocks(space, range(offset * 30, offset * 30 + 30))
        cluster.wait_until_healthy()
        servers = cluster.get_nodes("server")
        kill_processes(node.pid for node in servers)
        for index, server in enumerate(servers):
            paths = server.data_directory.glob(
                f"*/{LOG_KINDS[(index + offset) % len(LOG_KINDS)]}-*/*"
            )
            corrupt_files(paths, random.Random(offset))
        cluster.start()
        verify_blocks(space, blocks)
        cluster.wait_until_healthy()
        assert cluster.get_store_ids() == store_ids, f"round {offset} replaced a store"


def test_simulated_job_keeps_its_rate_beside_a_slow_disk() -> None:
    """Each disk job of one server takes 1.1 s. A variation takes too long for CI."""
    command = ["tuplelog-simulator", "--seed=2500001206", "--variation=0", "--count=4"]
    assert subprocess.run(command).returncode == 0


def test_old_copy(space: Space) -> None:
    """An old copy without its rollback marker keeps its store id."""
    cluster, copy = space.cluster, space.cluster.directory / "old-copy"
    blocks, store_ids = put_blocks(space, range(20)), cluster.get_store_ids()
    server = cluster.get_nodes("server")[0]
    kill_processes([server.pid])
    copy_directory(server.data_directory, copy)
    cluster.start()
    cluster.wait_until_healthy()
    blocks += put_blocks(space, range(20, 40))
    kill_processes([cluster.get_nodes("server")[0].pid])
    shutil.rmtree(server.data_directory)
    copy.rename(server.data_directory)
    server.remove_rollback_markers()
    cluster.start()
    verify_blocks(space, blocks)
    cluster.wait_until_healthy()
    assert cluster.get_store_ids() == store_ids, "the store was replaced"
    kill_processes([cluster.get_nodes("server")[1].pid])
    verify_blocks(space, blocks)
    cluster.start()


def compute_file_digests(directory: Path) -> dict[Path, str]:
    """Omits the fence files, which every start creates and which hold no data."""
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != ".fence")
    return {path: hashlib.sha1(path.read_bytes()).hexdigest() for path in paths}


def test_single_replica(space: Space) -> None:
    """With one replica, a server stops and modifies nothing."""
    cluster = Cluster(space.cluster.directory.with_name("single-replica-cluster"))
    cluster.start("--servers", "1", "--", *SERVER_OPTIONS)
    put_blocks(Space(cluster, space.name), range(20))
    [server] = cluster.get_nodes("server")
    kill_processes([server.pid])
    [log_directory] = server.data_directory.glob("*/tuple-0")
    corrupt_files(log_directory.iterdir(), random.Random(0))
    digests = compute_file_digests(log_directory)
    result = cluster.run("local", "start", "--dir", str(cluster.directory))
    cluster.stop()
    assert result.returncode == 1, result
    assert compute_file_digests(log_directory) == digests, "the damaged log was modified"


def measure_bytes(directory: Path) -> int:
    byte_count = 0
    for path in list(directory.glob("*/*/*")):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


@contextlib.contextmanager
def enforce_quota(cluster: Cluster) -> Iterator[None]:
    """A sample is the smaller of two sums, because files change while one is computed."""

    def measure_peak_bytes(directory: Path) -> int:
        peak_bytes = 0
        while not is_done.wait(0.05):
            peak_bytes = max(peak_bytes, min(measure_bytes(directory) for _ in range(2)))
        return peak_bytes

    is_done = threading.Event()
    with ThreadPoolExecutor(3) as executor:
        directories = [node.data_directory for node in cluster.get_nodes("server")]
        peaks = executor.map(measure_peak_bytes, directories)
        try:
            yield
        finally:
            is_done.set()
        peak_bytes = max(peaks)
    print(f"the disks used at most {peak_bytes / DISK_QUOTA_BYTES:.0%} of the quota")
    assert peak_bytes <= DISK_QUOTA_BYTES, f"a server used {peak_bytes} of {DISK_QUOTA_BYTES} bytes"


def fill_disks(space: Space) -> list[int]:
    """Returns the indexes of the acknowledged blocks, once every producer is past its deadline."""

    def put_until_full(rank: int) -> None:
        with contextlib.suppress(tuplelog.UnavailableError):
            for index in range(rank, 10 * PRODUCER_COUNT, PRODUCER_COUNT):
                producers[rank].put(create_block(index, MIB))
                indexes.append(index)

    producers = [space.open(f"producer-{rank}", deadline=5) for rank in range(PRODUCER_COUNT)]
    indexes: list[int] = []
    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        list(executor.map(put_until_full, range(PRODUCER_COUNT)))
    for producer in producers:
        producer.close()
    return indexes


def test_disk_quota(space: Space) -> None:
    """A server misses the replacement of all its payloads, so its disk cannot hold both sets."""
    cluster, first = space.cluster, Space(space.cluster, f"{space.name}-first")
    cluster.wait_until_healthy()
    with enforce_quota(cluster):
        indexes = fill_disks(first)
        with first.open() as reader:
            for index in indexes:
                assert reader.try_read(("block", index, bytes)) == create_block(index, MIB)
        kill_processes([cluster.get_nodes("server")[0].pid])
        cluster.run_checked("space", "delete", first.name, "--force")
        blocks = [create_block(index, MIB) for index in range(160)]
        with space.open() as producer:
            for block in blocks:
                producer.put(block)
        cluster.start()
        cluster.wait_until_healthy()
        kill_processes([cluster.get_nodes("server")[1].pid])
        assert space.read_all(TEMPLATE) == blocks, "the blocks differ"
        cluster.start()
