"""Threads, signals, forks and outages during calls."""

import contextlib
import logging
import os
import random
import shutil
import signal
import socket
import stat
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Opener, run_command, start_cluster

import tuplelog
from testbed.waiting import wait_until
from tuplelog import Process


def is_in_call(process: Process) -> bool:
    try:
        process.is_checkpoint_due()
    except RuntimeError:
        return True
    return False


def duplicate_sockets() -> Iterator[int]:
    for path in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(OSError):
            descriptor = os.dup(int(path.name))
            if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                yield descriptor
            else:
                os.close(descriptor)


def take_during(process: Process, action: Callable[[], object]) -> tuple[object, ...]:
    """Take ("signal",), and run `action` on another thread once that call waits."""

    def run_action() -> None:
        wait_until(lambda: is_in_call(process))
        action()

    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_action)
        taken = process.take(("signal",))
        result.result()
        return taken


def test_other_threads_run_during_a_call(process: Process, open_process: Opener) -> None:
    producer = open_process("producer")
    assert take_during(process, lambda: producer.put(("signal",))) == ("signal",)


def test_ctrl_c_interrupts_a_call_and_loses_no_tuple(
    process: Process, open_process: Opener
) -> None:
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        take_during(process, lambda: os.kill(os.getpid(), signal.SIGINT))
    signal.signal(signal.SIGINT, previous_handler)
    with pytest.raises(tuplelog.Error, match="interrupted"):
        process.put(("late",))
    open_process("producer").put(("signal",))
    assert open_process("worker").take(("signal",)) == ("signal",)


def test_take_of_an_interrupted_and_closed_handle_is_withdrawn(
    process: Process, open_process: Opener
) -> None:
    producer = open_process("producer")
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt), process:
        take_during(process, lambda: os.kill(os.getpid(), signal.SIGINT))
    signal.signal(signal.SIGINT, previous_handler)
    producer.put(("signal",))
    assert producer.try_take(("signal",)) == ("signal",)


def test_signal_handler_that_returns_leaves_the_call_waiting(
    process: Process, open_process: Opener
) -> None:
    producer, was_handled = open_process("producer"), threading.Event()

    def handle_signal(*_: object) -> None:
        with pytest.raises(RuntimeError, match="handler"):
            producer.put(("nested",))
        was_handled.set()

    def signal_then_put() -> None:
        os.kill(os.getpid(), signal.SIGUSR1)
        was_handled.wait()
        producer.put(("signal",))

    previous_handler = signal.signal(signal.SIGUSR1, handle_signal)
    assert take_during(process, signal_then_put) == ("signal",)
    signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_of_a_fork_must_open_its_own_process(process: Process, open_process: Opener) -> None:
    child_pid = os.fork()
    if child_pid == 0:
        exit_code = 1
        try:
            with pytest.raises(tuplelog.ForkedError, match="fork"):
                process.put(("from child", 1))
            process.close()
            open_process("child").put(("from child", 2))
            exit_code = 0
        finally:
            os._exit(exit_code)
    assert os.waitpid(child_pid, 0)[1] == 0
    assert process.take(("from child", int)) == ("from child", 2)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_of_a_fork_is_unaffected_by_the_waiting_threads_of_its_parent(
    open_process: Opener,
) -> None:
    def exchange_tuple(name: str) -> None:
        with open_process(name) as handle:
            handle.put((name,))
            time.sleep(0.05)
            assert handle.take((name,)) == (name,)

    parents = [open_process(f"parent-{index}") for index in range(48)]
    for fork_index in range(5):
        for parent in parents:
            # After a call, the background thread of the handle waits on a condition variable.
            parent.put(("parent", fork_index))
        names = [f"child-{fork_index}-{index}" for index in range(48)]
        if (child_pid := os.fork()) == 0:
            exit_code = 1
            try:
                with ThreadPoolExecutor(len(names)) as executor:
                    list(executor.map(exchange_tuple, names))
                exit_code = 0
            finally:
                os._exit(exit_code)
        assert os.waitpid(child_pid, 0)[1] == 0
    for parent in parents:
        parent.finish()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_of_a_fork_inherits_no_lock_from_the_calls_of_other_threads(
    open_process: Opener,
) -> None:
    def release_references(name: str) -> None:
        with open_process(name) as handle:
            while not is_stopped.is_set():
                # The client drops the `bytes` without the GIL, after it has hashed them.
                handle.checkpoint(bytes(random.randrange(1, 60_000)), wait=True)

    is_stopped = threading.Event()
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(release_references, [f"parent-{index}" for index in range(8)])
        try:
            for index in range(200):
                if (child_pid := os.fork()) == 0:
                    exit_code = 1
                    try:
                        signal.signal(signal.SIGALRM, signal.SIG_DFL)
                        signal.alarm(30)
                        open_process(f"child-{index}").put(("child", b"x"))
                        exit_code = 0
                    finally:
                        os._exit(exit_code)
                assert os.waitpid(child_pid, 0)[1] == 0, f"child {index}"
        finally:
            is_stopped.set()
        list(results)


def test_outage_blocks_with_a_warning_unless_there_is_a_deadline(
    caplog: pytest.LogCaptureFixture,
) -> None:
    with start_cluster(1) as cluster, ThreadPoolExecutor() as executor:
        without_deadline = tuplelog.open(cluster, "outage", "without-deadline")
        with_deadline = tuplelog.open(cluster, "outage", "with-deadline", deadline=3)
        run_command("local", "stop", "--dir", cluster.parent)
        put = executor.submit(without_deadline.put, ("result",))
        with pytest.raises(tuplelog.UnavailableError):
            with_deadline.put(("result",))
        wait_until(lambda: "without-deadline" in caplog.text)
        assert caplog.record_tuples[-1][:2] == ("tuplelog", logging.WARNING)
        run_command("local", "start", "--dir", cluster.parent, "--servers", "1")
        put.result()


def test_missing_credential_is_an_authentication_error(cluster: Path, tmp_path: Path) -> None:
    shutil.copy(cluster, tmp_path)
    with pytest.raises(tuplelog.AuthenticationError):
        tuplelog.open(tmp_path / cluster.name, "space", "worker")


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_of_a_fork_does_not_keep_the_connections_of_its_parent(open_process: Opener) -> None:
    def list_tcp_sockets() -> set[int]:
        inodes = set()
        for descriptor in duplicate_sockets():
            with socket.socket(fileno=descriptor) as duplicate:
                if duplicate.proto == socket.IPPROTO_TCP:
                    inodes.add(os.fstat(descriptor).st_ino)
        return inodes

    earlier_sockets = list_tcp_sockets()
    with open_process("parent") as process:
        sockets = list_tcp_sockets() - earlier_sockets
        assert sockets
        if (child_pid := os.fork()) == 0:
            os._exit(bool(sockets & list_tcp_sockets()))
        assert os.waitpid(child_pid, 0)[1] == 0
        process.put(("after the fork",))


def test_exchange_of_a_closed_handle_is_withdrawn(process: Process, open_process: Opener) -> None:
    producer = open_process("producer")
    process.start_exchange([("halo", 0, "request")], [("halo", 0, "reply")])
    producer.take(("halo", 0, "request"))
    # The server must not depend on the end of the connections, which it may see late.
    duplicates = list(duplicate_sockets())
    process.close()
    producer.put(("halo", 0, "reply"))
    reply = producer.try_take(("halo", 0, "reply"))
    for descriptor in duplicates:
        os.close(descriptor)
    assert reply is not None
