"""Times the checkpoint and the restore of a directory, and the put and the take of its files.

It also prints the peak memory of the worker.

Usage: TUPLELOG_CLUSTER=FILE python measure_directories.py PARENT GIGABYTES FILE_COUNT
"""

import contextlib
import hashlib
import os
import resource
import shutil
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tuplelog

BLOCK_BYTES = 1_000_000
total_bytes, file_count = int(float(sys.argv[2]) * 1e9), int(sys.argv[3])


def write_files(path: Path) -> None:
    path.mkdir()
    block = os.urandom(BLOCK_BYTES)
    for index in range(file_count):
        with (path / f"restart-{index}.nc").open("wb") as file:
            for offset in range(0, total_bytes // file_count, BLOCK_BYTES):
                file.write((os.urandom(8) + block[8:])[: total_bytes // file_count - offset])


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def hash_files(path: Path) -> list[str]:
    with ThreadPoolExecutor() as pool:
        return list(pool.map(hash_file, sorted(path.iterdir())))


@contextlib.contextmanager
def time_step(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    peak_megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
    rate = total_bytes / 1e6 / seconds
    print(f"{name}: {seconds:.2f} s, {rate:.0f} MB/s, peak {peak_megabytes:.0f} MB", flush=True)


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as parent:
    path, space = Path(parent, "RESTART"), uuid.uuid4().hex
    write_files(path)
    expected_digests = hash_files(path)
    with (
        contextlib.closing(tuplelog.open(space=space, name="model")) as process,
        time_step("checkpoint with wait"),
    ):
        process.checkpoint_directory(path, wait=True)
    shutil.rmtree(path)
    with tuplelog.open(space=space, name="model") as process:
        with time_step("restore"):
            assert process.restore_directory(path)
        assert hash_files(path) == expected_digests
        with time_step("checkpoint in the background, until it is durable"):
            with time_step("  its pause"):
                process.checkpoint_directory(path)
            process.finish()
    with tuplelog.open(space=space, name="transfers") as process:
        names = sorted(file_path.name for file_path in path.iterdir())
        with time_step("put_file"):
            for name in names:
                process.put_file(("file", name), path / name)
        shutil.rmtree(path)
        path.mkdir()
        with time_step("take_file"):
            for name in names:
                process.take_file(("file", name), path / name)
        assert hash_files(path) == expected_digests
