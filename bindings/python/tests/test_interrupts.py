"""A handle whose result has not reached the program is unusable, so that it loses no tuple."""

import _thread
import contextlib
import ctypes
import errno
import functools
import io
import operator
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy
import pytest
from conftest import Opener, run_worker

import tuplelog
from tuplelog import Group, Process

CALLS: dict[str, tuple[object, ...]] = {
    "take": (("task",),),
    "try_take": (("task",),),
    "take_many": (("task",), 2),
    "take_each": ([("task",)],),
    "put": (("result",),),
    "record": (1,),
    "allgather": (1, Group("single", ["worker"])),
}


def raise_timeout(*_: object) -> None:
    raise TimeoutError


@pytest.fixture
def default_sigint_handler() -> Iterator[None]:
    """A test runner in the background inherits an ignored SIGINT."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


@pytest.fixture(params=["signal", "asynchronous exception"])
def set_pending_exception(request: pytest.FixtureRequest) -> Iterator[Callable[[], object]]:
    """Yield a function that makes the next bytecode raise TimeoutError, and runs none itself."""
    previous_handler = signal.signal(signal.SIGUSR1, raise_timeout)
    if request.param == "signal":
        yield functools.partial(_thread.interrupt_main, signal.SIGUSR1)
    else:
        arguments = ctypes.c_ulong(threading.get_ident()), ctypes.py_object(TimeoutError)
        yield functools.partial(ctypes.pythonapi.PyThreadState_SetAsyncExc, *arguments)
    signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.parametrize("name", CALLS)
def test_exception_that_is_pending_when_a_call_completes_fails_the_handle(
    process: Process, open_process: Opener, set_pending_exception: Callable[[], object], name: str
) -> None:
    open_process("producer").put(("task",))
    call = functools.partial(getattr(process, name), *CALLS[name])
    # This runs an overdue periodic check for signals, which would hide a missing final one.
    process.try_read(("missing",))
    functions: list[Callable[[], object]] = [set_pending_exception, call]
    with pytest.raises(TimeoutError):
        list(map(operator.methodcaller("__call__"), functions))
    with pytest.raises(tuplelog.Error, match="interrupted"):
        process.checkpoint(b"no task", wait=True)
    successor = open_process("worker")
    successor.try_read(("missing",))
    assert getattr(successor, name)(*CALLS[name]) or name == "put"


def test_checkpoint_during_the_interrupt_of_a_call_raises_the_error_of_the_handle(
    process: Process,
) -> None:
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    functions: list[Callable[[], object]] = [
        functools.partial(_thread.interrupt_main, signal.SIGUSR1),
        functools.partial(process.take, ("missing",)),
    ]
    try:
        list(map(operator.methodcaller("__call__"), functions))
    except KeyboardInterrupt:
        with pytest.raises(tuplelog.Error, match="interrupted"):
            process.checkpoint(b"no task", wait=True)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


def test_result_that_cannot_be_converted_fails_the_handle(
    cluster: Path, space: str, open_process: Opener
) -> None:
    open_process("producer").put(("field", numpy.ones(2)))
    program = """if True:
        import sys, tuplelog
        sys.modules["numpy"] = None
        with tuplelog.open(*sys.argv[1:]) as process:
            try:
                process.take(("field", tuplelog.ANY))
            except ImportError:
                pass
    """
    command = [sys.executable, "-c", program, str(cluster), space, "worker"]
    assert "interrupted" in subprocess.run(command, capture_output=True, text=True).stderr
    assert open_process("worker").take(("field", tuplelog.ANY))[1].tolist() == [1, 1]


def test_flush_ignores_only_the_errors_of_a_stream(
    process: Process, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Stream:
        def __init__(self, error: Exception) -> None:
            self.error = error

        def flush(self) -> None:
            raise self.error

    closed_stream = io.TextIOWrapper(io.BytesIO())
    closed_stream.close()
    with monkeypatch.context() as patch:
        errors = [OSError(errno.ENOSPC, "full"), NotImplementedError(), TypeError()]
        for stream in [None, closed_stream, *map(Stream, errors)]:
            patch.setattr(sys, "stdout", stream)
            process.checkpoint(b"state")
        for error in [TimeoutError(), RuntimeError()]:
            patch.setattr(sys, "stdout", Stream(error))
            with pytest.raises(type(error)):
                process.checkpoint(b"state")


def test_signal_handler_reads_the_progress_when_a_call_completes(process: Process) -> None:
    reports = []
    previous_handler = signal.signal(
        signal.SIGUSR1, lambda *_: reports.append((process.sequence, process.is_replaying))
    )
    functions: list[Callable[[], object]] = [
        functools.partial(_thread.interrupt_main, signal.SIGUSR1),
        functools.partial(process.put, ("result",)),
    ]
    try:
        list(map(operator.methodcaller("__call__"), functions))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    # The periodic check for signals may precede the completion.
    assert reports in ([(0, False)], [(1, False)])
    assert process.take(("result",)) == ("result",)


def test_flush_reads_the_progress_during_a_checkpoint(
    process: Process, monkeypatch: pytest.MonkeyPatch
) -> None:
    reports = []

    class Stream:
        def flush(self) -> None:
            reports.append((process.sequence, process.is_replaying))

    process.put(("result",))
    with monkeypatch.context() as patch:
        patch.setattr(sys, "stdout", Stream())
        process.checkpoint(b"state")
    assert reports == [(1, False)]


@pytest.mark.parametrize("error", [ValueError(), AttributeError(), OSError(errno.EIO, "alarm")])
@pytest.mark.parametrize("is_partial", [False, True])
def test_flush_raises_the_exception_of_a_signal_handler(
    process: Process, monkeypatch: pytest.MonkeyPatch, error: Exception, is_partial: bool
) -> None:
    def raise_error(*arguments: object) -> None:
        del arguments
        raise error

    class Stream:
        def flush(self) -> None:
            signal.raise_signal(signal.SIGUSR1)

    handler = functools.partial(raise_error, 0) if is_partial else raise_error
    previous_handler = signal.signal(signal.SIGUSR1, handler)
    with monkeypatch.context() as patch:
        patch.setattr(sys, "stdout", Stream())
        with pytest.raises(type(error)):
            process.checkpoint(b"state")
    signal.signal(signal.SIGUSR1, previous_handler)


def test_checkpoint_during_a_keyboard_interrupt_is_refused(
    process: Process, open_process: Opener, tmp_path: Path
) -> None:
    (path := tmp_path / "state").write_bytes(b"no task")
    open_process("producer").put(("task",))
    try:
        process.take(("task",))
        signal.default_int_handler(signal.SIGINT, None)
    except KeyboardInterrupt:
        with pytest.raises(RuntimeError, match="KeyboardInterrupt"):
            process.checkpoint(b"no task", wait=True)
        try:
            sys.exit()
        except SystemExit:
            with pytest.raises(RuntimeError, match="KeyboardInterrupt"):
                process.checkpoint_file(path, wait=True)
        successor = open_process("worker")
        assert successor.take(("task",)) == ("task",)
        successor.checkpoint(b"one task", wait=True)


def test_checkpoint_after_a_suppressed_keyboard_interrupt_is_refused(
    process: Process, open_process: Opener, default_sigint_handler: None
) -> None:
    process.put(("task",))
    with contextlib.suppress(KeyboardInterrupt):
        process.take(("task",))
        signal.raise_signal(signal.SIGINT)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="KeyboardInterrupt"):
            process.checkpoint(b"no task", wait=True)
        process.put(("later",))
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    successor = open_process("worker")
    successor.put(("task",))
    assert successor.take(("task",)) == ("task",)
    successor.checkpoint(b"one task")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGVTALRM])
@pytest.mark.parametrize("handler", [raise_timeout, signal.default_int_handler])
@pytest.mark.parametrize("has_call", [False, True])
def test_checkpoint_after_a_suppressed_exception_of_any_handler_is_refused(
    process: Process, number: int, handler: Callable[..., object], has_call: bool
) -> None:
    if has_call:
        process.put(("task",))
    previous_handler = signal.signal(number, handler)
    with contextlib.suppress(TimeoutError, KeyboardInterrupt):
        signal.raise_signal(number)
    assert signal.signal(number, previous_handler) is handler
    with pytest.raises(RuntimeError, match="signal handler"):
        process.checkpoint(b"half updated")


def test_checkpoint_after_a_sigint_that_only_sets_a_flag_is_accepted(
    process: Process, default_sigint_handler: None
) -> None:
    process.put(("first",))
    is_stopping = threading.Event()
    signal.signal(signal.SIGINT, lambda *_: is_stopping.set())
    for _ in range(2):
        signal.raise_signal(signal.SIGINT)
        process.checkpoint(b"state", wait=True)
    assert is_stopping.is_set()


def test_keyboard_interrupt_does_not_affect_the_handle_of_another_thread(
    process: Process, default_sigint_handler: None
) -> None:
    process.put(("task",))
    thread = threading.Thread(target=process.take, args=[("task",)])
    thread.start()
    thread.join()
    with contextlib.suppress(KeyboardInterrupt):
        signal.raise_signal(signal.SIGINT)
    process.checkpoint(b"one task", wait=True)


def test_flush_raises_the_exception_of_a_signal_handler_that_replaces_itself(
    process: Process, monkeypatch: pytest.MonkeyPatch
) -> None:
    def raise_error(*arguments: object) -> None:
        del arguments
        signal.signal(signal.SIGUSR1, previous_handler)
        raise ValueError("alarm")

    class Stream:
        def flush(self) -> None:
            signal.raise_signal(signal.SIGUSR1)

    previous_handler = signal.signal(signal.SIGUSR1, raise_error)
    with monkeypatch.context() as patch:
        patch.setattr(sys, "stdout", Stream())
        with pytest.raises(ValueError, match="alarm"):
            process.checkpoint(b"state")


@pytest.mark.parametrize("is_in_handler", [False, True])
@pytest.mark.parametrize("call", ["checkpoint", "finish"])
def test_signal_handler_cannot_discard_a_taken_tuple(
    process: Process, open_process: Opener, is_in_handler: bool, call: str
) -> None:
    def save_state() -> None:
        with pytest.raises((RuntimeError, tuplelog.Error), match="signal handler"):
            process.checkpoint(b"no task", wait=True) if call == "checkpoint" else process.finish()

    def stop_program(*_: object) -> None:
        if is_in_handler:
            save_state()
        sys.exit()

    open_process("producer").put(("task",))
    previous_handler = signal.signal(signal.SIGUSR1, stop_program)
    try:
        process.take(("task",))
        signal.raise_signal(signal.SIGUSR1)
    except SystemExit:
        if not is_in_handler:
            save_state()
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert open_process("worker").take(("task",)) == ("task",)


def test_function_that_is_also_a_signal_handler_may_checkpoint(process: Process) -> None:
    def save_state(*_: object) -> None:
        process.checkpoint(b"state", wait=True)

    previous_handler = signal.signal(signal.SIGUSR1, save_state)
    save_state()
    assert signal.signal(signal.SIGUSR1, previous_handler) is save_state


def test_exit_handler_of_a_failed_program_does_not_finish(
    cluster: Path, space: str, open_process: Opener
) -> None:
    program = (
        "import atexit; atexit.register(process.finish); process.checkpoint(b'1', True); 1 / 0"
    )
    assert "interrupts the program" in run_worker(cluster, space, program)
    assert open_process("worker").restored_checkpoint == b"1"
