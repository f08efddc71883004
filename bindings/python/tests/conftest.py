"""Local clusters, started with the `tuplelog` command on PATH."""

import contextlib
import functools
import json
import os
import subprocess
import sys
import tempfile
import textwrap
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import tuplelog

Opener = Callable[[str], tuplelog.Process]


def run_command(*arguments: str | Path) -> str:
    """Run `tuplelog` and return its standard output."""
    command = ["tuplelog", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_job(cluster: Path, space: str, *arguments: str | Path) -> str:
    """Run `tuplelog run` with `arguments`, and return its standard output."""
    return run_command("run", "--cluster", cluster, "--space", space, *arguments)


def run_worker(cluster: Path, space: str, program: str, **environment: str) -> str:
    """Run `program` with `process` open as "worker", and return all its output."""
    prologue = "import os, sys, numpy, tuplelog; process = tuplelog.open(*sys.argv[1:])\n"
    command = [sys.executable, "-c", prologue + program, str(cluster), space, "worker"]
    result = subprocess.run(
        command, env=os.environ | environment, capture_output=True, text=True, check=False
    )
    return result.stdout + result.stderr


def write_program(directory: Path, text: str) -> Path:
    (path := directory / "model.py").write_text(textwrap.dedent(text))
    return path


def run_tuplelog(cluster: Path, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = ["tuplelog", "--cluster", cluster, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def list_tuples(cluster: Path, space: str, *template: str | type) -> list[tuple[object, ...]]:
    with tuplelog.open(cluster, space, f"reader-{time.monotonic_ns()}") as process:
        return sorted(process.read_all(template))


def find_job(cluster: Path, space: str) -> str:
    """Return the id of the last job in `space`."""
    jobs = json.loads(run_command("job", "list", "--cluster", cluster, "--json"))
    return str(max(job["id"] for job in jobs if job["space"] == space))


@contextlib.contextmanager
def start_cluster(server_count: int, agent_count: int = 0) -> Iterator[Path]:
    """Yield the cluster file of a new cluster, and remove the cluster afterwards."""
    with tempfile.TemporaryDirectory(prefix="tuplelog-pytest-") as directory:
        counts = ["--servers", str(server_count), "--agents", str(agent_count)]
        run_command("local", "start", "--dir", directory, *counts)
        try:
            yield Path(directory, "client.toml")
        finally:
            run_command("local", "stop", "--dir", directory)


@pytest.fixture(scope="session")
def cluster() -> Iterator[Path]:
    with start_cluster(3) as cluster_file:
        yield cluster_file


@pytest.fixture(scope="session")
def job_cluster() -> Iterator[Path]:
    """A cluster with an agent, for `tuplelog run`."""
    with start_cluster(1, agent_count=1) as cluster_file:
        yield cluster_file


@pytest.fixture
def space() -> str:
    return uuid.uuid4().hex


@pytest.fixture
def open_process(cluster: Path, space: str) -> Opener:
    return functools.partial(tuplelog.open, cluster, space)


@pytest.fixture
def process(open_process: Opener) -> Iterator[tuplelog.Process]:
    with contextlib.closing(open_process("worker")) as handle:
        yield handle
