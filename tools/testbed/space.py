"""What the tests share: a space of their own, and clients that can be killed or paused."""

import contextlib
import json
import multiprocessing
import os
import subprocess
import sys
import textwrap
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy

import tuplelog
from testbed.cluster import Cluster
from testbed.waiting import poll_until

MIB = 2**20
DISK_QUOTA_BYTES = 384 * MIB
SERVER_OPTIONS = ("--threads", "2", "--disk-quota", str(DISK_QUOTA_BYTES))


class Space:
    """A space that one test has to itself."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name = cluster, name

    def open(self, name: str = "main", deadline: float = 30) -> tuplelog.Process:
        return tuplelog.open(
            cluster=self.cluster.client_file, space=self.name, name=name, deadline=deadline
        )

    def read_all(self, template: tuple[Any, ...]) -> list[tuple[Any, ...]]:
        with self.open(f"reader-{time.monotonic_ns()}") as process:
            return sorted(process.read_all(template))

    def create_directory(self) -> Path:
        directory = self.cluster.directory / "files" / self.name
        directory.mkdir(parents=True)
        return directory

    def run_job(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.cluster.run("run", "--space", self.name, *arguments)

    def submit_job(self, *arguments: str) -> None:
        self.cluster.run_checked("run", "--detach", "--space", self.name, *arguments)

    def control_job(self, verb: str, *arguments: str) -> str:
        """Runs `tuplelog job VERB` on the newest job of the space."""
        return self.cluster.run_checked("job", verb, self.name, *arguments)

    def wait_for_job(self, expected_status: int = 0) -> str:
        """Returns all output of the job, once it has stopped with the exit status of `run`."""
        result = self.cluster.run("job", "attach", self.name)
        output = self.control_job("logs")
        assert result.returncode == expected_status, f"{result}\n{output[-3000:]}"
        return output

    def get_job_state(self) -> str:
        jobs = self.cluster.query_json("job", "list")
        return str([job["state"] for job in jobs if job["space"] == self.name][-1])

    def wait_for_job_end(self, timeout_seconds: float) -> str:
        """Returns the state of the job once it has stopped, or after `timeout_seconds`."""
        poll_until(lambda: self.get_job_state() != "running", timeout_seconds)
        return self.get_job_state()

    def read_lines(self, name: str) -> list[str]:
        """Returns the complete lines of a file in the working directory of the workers."""
        path = self.cluster.directory.with_name(name)
        return path.read_text().split("\n")[:-1] if path.exists() else []

    def get_events(self) -> list[dict[str, Any]]:
        return list(json.loads(self.cluster.run_checked("--json", "job", "events", self.name)))

    def wait_for_tuples(self, template: tuple[Any, ...], count: int) -> None:
        is_reached = poll_until(lambda: len(self.read_all(template)) >= count, 60)
        assert is_reached, f"fewer than {count} of {template}: {self.control_job('logs')[-3000:]}"

    def wait_for_output(self, text: str, count: int) -> None:
        def get_output() -> str:
            # The command fails until the first worker has started.
            return self.cluster.run("job", "logs", self.name).stdout

        is_reached = poll_until(lambda: get_output().count(text) >= count, 60)
        assert is_reached, f"fewer than {count} of {text!r}: {get_output()[-3000:]}"

    @contextlib.contextmanager
    def start_own_cluster(self, *options: str) -> Iterator["Space"]:
        """Yields this space on a new cluster, for which `options` go to `local start`."""
        cluster = Cluster(self.cluster.directory.with_name(self.name))
        cluster.start(*options)
        try:
            yield Space(cluster, self.name)
        finally:
            cluster.stop()

    def wait_for_counter(self, counter: str, expected: int) -> None:
        """Waits until the key `counter` of the cluster status has the value `expected`."""

        def is_reached() -> bool:
            status = self.cluster.get_status()
            return bool(status["serving"] and status[counter] == expected)

        if not poll_until(is_reached, 30):
            value = self.cluster.get_status()[counter]
            raise AssertionError(f"{counter} is {value}, expected {expected}")


@contextlib.contextmanager
def expect_error(expected: type[Exception], description: str = "the call") -> Iterator[None]:
    try:
        yield
    except expected:
        return
    raise AssertionError(f"expected {expected.__name__}, but {description} succeeded")


@contextlib.contextmanager
def fork_client(function: Callable[..., object], *arguments: object) -> Iterator[int]:
    """Runs `function` in a child, yields its pid, and kills it at the exit of the block."""

    def run_child() -> None:
        # The group of the tests is orphaned when their shell exits, which kills a paused member.
        os.setpgid(0, 0)
        function(*arguments)

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    assert child.pid is not None
    try:
        yield child.pid
    except Exception as error:
        command = f"ps -L -o stat,comm,wchan:30 -p {child.pid} | sort | uniq -c; ss -tnp"
        state = subprocess.getoutput(f"{command} | grep pid={child.pid},")
        error.add_note(f"the client has the exit code {child.exitcode}; threads, sockets:\n{state}")
        raise
    finally:
        child.kill()
        child.join()


def create_command(program: str, *arguments: object) -> list[str]:
    """Returns the end of a command line of `run` or `job update`, for the Python `program`."""
    return ["--", sys.executable, "-c", textwrap.dedent(program), *map(str, arguments)]


def create_block(index: int, size: int) -> tuple[str, int, bytes]:
    return ("block", index, numpy.random.default_rng(index).bytes(size))
