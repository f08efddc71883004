"""Times reductions, large arrays, files and slices on a local cluster, and checks their results.

Usage: measure_values.py DIRECTORY (allreduce RANK_COUNT BYTES | array BYTES | file BYTES)...
The cluster and the files are created in DIRECTORY, and deleted. `tuplelog` must be on PATH.
"""

import filecmp
import multiprocessing
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy

import tuplelog

# The operands of one measurement have about this many bytes in all.
REDUCED_BYTES = 1 << 30


def time_call(call: Callable[..., Any], *arguments: Any) -> tuple[float, Any]:
    start_time = time.perf_counter()
    result = call(*arguments)
    return time.perf_counter() - start_time, result


def get_peak_megabytes() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 // 10**6


def run_member(cluster: Path, rank: int, size: int, length: int) -> list[float]:
    group = tuplelog.Group("all", [f"rank-{index}" for index in range(size)])
    operand, durations = numpy.arange(length // 8, dtype="f8"), []
    with tuplelog.open(cluster, f"allreduce-{size}-{length}", f"rank-{rank}") as process:
        process.barrier(group)
        for _ in range(min(max(REDUCED_BYTES // (size * length), 1), 200)):
            duration, total = time_call(process.allreduce, operand, "sum", group)
            assert numpy.array_equal(total, size * operand)
            durations.append(duration)
    return durations


def measure_allreduce(cluster: Path, size: int, length: int) -> str:
    with multiprocessing.Pool(size) as pool:
        results = pool.starmap(run_member, [(cluster, it, size, length) for it in range(size)], 1)
    durations = sorted(1000 * statistics.mean(call) for call in zip(*results, strict=True))
    median, p90 = (durations[len(durations) * percent // 100] for percent in (50, 90))
    return f"median {median:.1f} ms, p90 {p90:.1f} ms"


def measure_array(cluster: Path, length: int) -> str:
    array = numpy.arange(length // 8, dtype="f8").reshape(-1, 1024)
    template, rows = ("field", numpy.ndarray), slice(len(array) // 2, len(array) // 2 + 128)
    with tuplelog.open(cluster, f"array-{length}", "worker") as process:
        put_time, _ = time_call(process.put, ("field", array))
        slice_time, (_, part) = time_call(process.read_slice, template, rows)
        take_time, (_, taken) = time_call(process.take, template)
    peak = get_peak_megabytes()
    assert numpy.array_equal(taken, array)
    assert numpy.array_equal(part, array[rows])
    return (
        f"put {put_time:.2f} s, take {take_time:.2f} s, 1 MiB slice {slice_time:.4f} s, {peak} MB"
    )


def measure_file(cluster: Path, length: int) -> str:
    source, destination = cluster.with_name("source"), cluster.with_name("destination")
    with source.open("wb") as file:
        for offset in range(0, length // 8, 1 << 17):
            file.write(numpy.arange(offset, offset + (1 << 17)).tobytes())
    with tuplelog.open(cluster, f"file-{length}", "worker") as process:
        put_time, _ = time_call(process.put_file, ("file",), source)
        take_time, _ = time_call(process.take_file, ("file",), destination)
    assert filecmp.cmp(source, destination, shallow=False)
    return f"put {put_time:.2f} s, take {take_time:.2f} s, {get_peak_megabytes()} MB"


def run_measurement(directory: str, name: str, numbers: list[int]) -> None:
    measurements: dict[str, Callable[..., str]] = {
        "allreduce": measure_allreduce,
        "array": measure_array,
        "file": measure_file,
    }
    with tempfile.TemporaryDirectory(dir=directory) as root:
        start = ["tuplelog", "local", "start", "--dir", root, "--servers", "3", "--agents", "0"]
        subprocess.run(start, check=True, capture_output=True)
        try:
            print(
                name, *numbers, measurements[name](Path(root, "client.toml"), *numbers), flush=True
            )
        finally:
            stop = ["tuplelog", "local", "stop", "--dir", root]
            subprocess.run(stop, check=True, capture_output=True)


def main() -> None:
    directory, *words = sys.argv[1:]
    while words:
        name, count = words.pop(0), 0
        while count < len(words) and words[count].isdigit():
            count += 1
        numbers, words = [*map(int, words[:count])], words[count:]
        # Each measurement has its own peak of memory.
        child = multiprocessing.Process(target=run_measurement, args=(directory, name, numbers))
        child.start()
        child.join()
        if child.exitcode:
            sys.exit(child.exitcode)


if __name__ == "__main__":
    main()
