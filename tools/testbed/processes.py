"""Signals, which reach only the processes in the network namespace of the tests."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil

from testbed.waiting import wait_until


def is_running(pid: int) -> bool:
    """A process has left its namespaces once it has closed its files."""
    try:
        return os.path.samefile(f"/proc/{pid}/ns/net", "/proc/self/ns/net")
    except OSError:
        return False


def list_started_pids() -> list[int]:
    """Lists every process that the tests have started, daemons included."""
    assert os.environ.get("TESTBED_NAMESPACE_OWNER") == str(os.getpid()), "no private network"
    return [pid for pid in psutil.pids() if pid != os.getpid() and is_running(pid)]


def send_signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in filter(is_running, pids):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def wait_for_exit(pids: list[int]) -> None:
    """Also waits for the other threads of each process, which can outlive the main thread."""

    def has_exited(pid: int) -> bool:
        try:
            process = psutil.Process(pid)
            return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        except psutil.NoSuchProcess:
            return True

    wait_until(lambda: all(map(has_exited, pids)), 90)


def kill_processes(pids: Iterable[int]) -> None:
    pids = list(filter(is_running, pids))
    send_signal(pids, signal.SIGKILL)
    wait_for_exit(pids)


def kill_started_processes() -> None:
    while pids := list_started_pids():
        kill_processes(pids)


def is_stopped(pid: int) -> bool:
    """SIGSTOP wakes one thread, and the others run on until that one has had the processor."""
    states = []
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.append(path.read_text().rpartition(")")[2].split()[0])
    return set(states) <= {"T", "Z", "X"}


@contextlib.contextmanager
def pause_processes(pids: list[int], *, is_awaited: bool = True) -> Iterator[None]:
    send_signal(pids, signal.SIGSTOP)
    try:
        if is_awaited:
            wait_until(lambda: all(map(is_stopped, pids)))
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


@contextlib.contextmanager
def throttle_process(pid: int) -> Iterator[None]:
    """Lets `pid` run for 5 ms in every 65, so that clients forward their calls for that server."""

    def alternate_signals() -> None:
        while not is_done.wait(0.005):
            with pause_processes([pid], is_awaited=False):
                time.sleep(0.06)

    is_done, thread = threading.Event(), threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
