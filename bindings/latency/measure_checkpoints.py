"""Measures what a peer checkpoint costs in C, Fortran and Python, on a cluster of three agents.

    python3 bindings/latency/measure_checkpoints.py PREFIX --megabytes 100

PREFIX is where a release build is installed, and `python3` must be able to import the package. Each
program takes the kind of checkpoint, the number of 8-byte elements, the number of rounds, the
microseconds between them, and the path of a restart file.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
# Each of two holders allocates a buffer, and then a spare one.
WARMUP_ROUND_COUNT = 5
SAMPLE_INTERVAL_SECONDS = 0.01


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[1].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def read_memory_bytes(pids: list[int]) -> int:
    """Returns their private memory, and each shared buffer once."""
    private_bytes, buffers = 0, {}
    for pid in pids:
        status = Path(f"/proc/{pid}/status").read_text()
        private_bytes += 1024 * int(status.split("RssAnon:")[1].split()[0])
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if "memfd:" in os.readlink(path):
                    metadata = path.stat()
                    buffers[metadata.st_ino] = 512 * metadata.st_blocks
    return private_bytes + sum(buffers.values())


def list_pids(text: str) -> list[int]:
    """Lists the agents and programs whose command line contains `text`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            words = path.read_text().split("\0")
            if any(text in word for word in words) and not {"server", "run"} & set(words):
                pids.append(int(path.parent.name))
    return pids


def measure_job(
    arguments: argparse.Namespace, directory: Path, program: list[str], kind: str
) -> str:
    length, count = int(arguments.megabytes * 1e6), arguments.processes
    interval_seconds = 0.1 + 3e-9 * length * max(1, count / 3)
    round_count = WARMUP_ROUND_COUNT + arguments.rounds
    name = f"job-{time.monotonic_ns()}"
    output_path = directory / f"{name}.txt"
    output_path.touch()
    command = [arguments.prefix / "bin/tuplelog", "run", "--space", name, "--count", count]
    command += ["--replay-budget", "1h", "--", "sh", "-c", 'exec "$@" >> "$0"', output_path]
    # One further round keeps the programs running until the last sample.
    command += [*program, kind, length // 8, round_count + 1, int(interval_seconds * 1e6)]
    job = subprocess.Popen(
        [*map(str, command), directory / "restart"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )

    def wait_for_round(round_number: int, pids: list[int]) -> int:
        peak_bytes = 0
        while len(output_path.read_text().split()) < round_number * count:
            assert job.poll() is None, f"the job {name} has failed"
            peak_bytes = max(peak_bytes, read_memory_bytes(pids))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        return peak_bytes

    wait_for_round(WARMUP_ROUND_COUNT - 1, [])
    pids = list_pids(str(directory))
    wait_for_round(WARMUP_ROUND_COUNT, [])
    cpu_seconds = -read_cpu_seconds(pids)
    peak_bytes = wait_for_round(round_count, pids)
    cpu_seconds += read_cpu_seconds(pids)
    assert job.wait() == 0, f"the job {name} has failed"
    pauses = [int(word) / 1e3 for word in output_path.read_text().split()]
    first_pause, pauses = pauses[0], pauses[WARMUP_ROUND_COUNT * count :]
    return (
        f"pause {statistics.median(pauses):.1f} ms, longest {max(pauses):.1f}, "
        f"first {first_pause:.1f}; CPU {1e3 * cpu_seconds / arguments.rounds / count:.0f} ms; "
        f"memory {peak_bytes / length / count:.2f}x"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=lambda text: Path(text).resolve())
    parser.add_argument("--megabytes", type=float, default=100)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--languages", nargs="+", default=["c", "fortran", "python"])
    parser.add_argument("--kinds", nargs="+", default=["bytes", "variables", "file"])
    arguments = parser.parse_args()
    os.environ["PKG_CONFIG_PATH"] = str(arguments.prefix / "lib/pkgconfig")
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "tuplelog-fortran"])
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "restart").write_bytes(b"\1" * int(arguments.megabytes * 1e6))
        programs = {"python": [sys.executable, str(SOURCE_DIRECTORY / "pause.py")]}
        for language, compiler, suffix in [("c", "cc", "c"), ("fortran", "gfortran", "f90")]:
            programs[language] = [str(directory / language)]
            source = SOURCE_DIRECTORY / f"pause.{suffix}"
            subprocess.check_call(
                [compiler, "-O2", source, "-o", language, *flags.split()], cwd=name
            )
        local = [arguments.prefix / "bin/tuplelog", "local"]
        cluster = ["--dir", str(directory / "cluster")]
        os.environ["TUPLELOG_CLUSTER"] = str(directory / "cluster/client.toml")
        subprocess.check_output([*local, "start", *cluster, "--agents", "3"])
        try:
            for language in arguments.languages:
                for kind in arguments.kinds:
                    result = measure_job(arguments, directory, programs[language], kind)
                    print(f"{language} {kind}: {result}", flush=True)
        finally:
            subprocess.check_output([*local, "stop", *cluster])


if __name__ == "__main__":
    main()
