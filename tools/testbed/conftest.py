"""The cluster fixture. Each pytest process has its own network, so tests can run in parallel."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from testbed.cluster import Cluster
from testbed.network import enter_private_network
from testbed.processes import kill_started_processes
from testbed.space import SERVER_OPTIONS, Space


@pytest.fixture(scope="session")
def private_network() -> None:
    enter_private_network()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"


@pytest.fixture
def cluster(private_network: None, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """A cluster that the test starts. A failed test keeps its logs."""
    # A short path, because agents create sockets below it.
    directory = Path(tempfile.mkdtemp(prefix="testbed-"))
    failure_count = request.session.testsfailed
    yield Cluster(directory / "cluster")
    kill_started_processes()
    for path in directory.glob("*/data"):
        shutil.rmtree(path)
    # A server reopens a replica that panics, so no client would notice.
    logs = [*directory.rglob("logs/*.log"), *directory.rglob("output/*/*/*.log")]
    assert [path for path in logs if b"panicked" in path.read_bytes()] == []
    if request.session.testsfailed == failure_count:
        shutil.rmtree(directory)


@pytest.fixture
def space(cluster: Cluster, request: pytest.FixtureRequest) -> Space:
    """A space on three servers and one agent."""
    cluster.start("--agents", "1", "--", *SERVER_OPTIONS)
    return Space(cluster, request.node.name)
