"""Calls beside the imports, the forks and the exit of the interpreter."""

import subprocess
import sys
from pathlib import Path

import numpy
import pytest
from conftest import Opener, list_tuples, run_job, run_tuplelog

from testbed.waiting import wait_until


def run_program(cluster: Path, space: str, program: str) -> str:
    """Run `program` with `process` open as "worker" and without NumPy, and return its output."""
    prologue = "import os, sys, threading, tuplelog; process = tuplelog.open(*sys.argv[1:])\n"
    command = [sys.executable, "-c", prologue + program, str(cluster), space, "worker"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def test_checkpoint_imports_no_module(cluster: Path, space: str) -> None:
    program = """if True:
        names = set(sys.modules)
        process.checkpoint({"step": 1})
        print(sorted(set(sys.modules) - names), "logging" in names, "numpy" in names)
    """
    assert run_program(cluster, space, program) == "[] True False\n"


def test_fork_waits_until_a_call_has_imported_numpy(
    cluster: Path, space: str, open_process: Opener
) -> None:
    open_process("producer").put(("field", numpy.ones(2)))
    program = """if True:
        is_importing, is_forking = threading.Event(), threading.Event()
        def pause_import(event, arguments):
            if event == "import" and arguments[0].startswith("numpy."):
                is_importing.set()
                is_forking.wait()
        sys.addaudithook(pause_import)
        os.register_at_fork(before=is_forking.set)
        threading.Thread(target=process.take, args=[("field", tuplelog.ANY)]).start()
        is_importing.wait()
        if os.fork() == 0:
            os._exit(sys.modules["numpy"].__spec__._initializing)
        print(os.wait()[1])
    """
    assert run_program(cluster, space, program) == "0\n"


def test_child_that_a_signal_handler_forks_during_a_call_opens_its_own_process(
    cluster: Path, space: str
) -> None:
    program = """if True:
        import signal, time
        def fork_child(*_):
            if os.fork() == 0:
                tuplelog.open(*sys.argv[1:3], "child").put(("from child",))
            elif os.wait()[1] != 0:
                os._exit(1)
        def signal_during_call():
            try:
                while True:
                    process.is_checkpoint_due()
                    time.sleep(0.01)
            except RuntimeError:
                os.kill(os.getpid(), signal.SIGUSR1)
        signal.signal(signal.SIGUSR1, fork_child)
        threading.Thread(target=signal_during_call).start()
        try:
            print(process.take(("from child",)))
        except tuplelog.ForkedError:
            os._exit(0)
    """
    assert run_program(cluster, space, program) == "('from child',)\n"


def test_interpreter_exits_while_a_daemon_thread_runs_python_code_in_a_call(
    cluster: Path, space: str
) -> None:
    program = """if True:
        import time
        is_in_call = threading.Event()
        def generate_tuples():
            is_in_call.set()
            while True:
                time.sleep(0.001)
            yield
        class SlowFinalizer:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)
        sys.finalizer = SlowFinalizer()
        threading.Thread(target=process.put_many, args=[generate_tuples()], daemon=True).start()
        is_in_call.wait()
    """
    run_program(cluster, space, program)


def test_destructor_stores_a_checkpoint_while_the_interpreter_exits(
    cluster: Path, space: str, open_process: Opener
) -> None:
    program = """if True:
        import numpy
        class Model:
            def __init__(self):
                self.process, self.state = process, {"u": numpy.arange(4.0)[::2]}
            def __del__(self):
                self.process.checkpoint(self.state, wait=True)
        model = Model()
    """
    run_program(cluster, space, program)
    variables = open_process("worker").restore_variables()
    assert variables is not None
    assert variables["u"].tolist() == [0, 2]


@pytest.mark.parametrize(
    "start_statement",
    [
        "thread = threading.Thread(target=wait_for_stop); thread.start(); join = thread.join",
        "join = concurrent.futures.ThreadPoolExecutor().submit(wait_for_stop).result",
    ],
    ids=["thread", "executor"],
)
@pytest.mark.parametrize("crash", ["1 / 0", "sys.exit(1)", "raise SystemExit"])
def test_uncaught_exception_restarts_a_worker_whose_thread_waits(
    job_cluster: Path, space: str, start_statement: str, crash: str
) -> None:
    program = f"""if True:
        import concurrent.futures, sys, threading, tuplelog
        def wait_for_stop():
            with tuplelog.open(stream=1) as handle:
                handle.complete_restore()
                handle.take(("stop",))
        process = tuplelog.open(stream=0)
        process.complete_restore()
        {start_statement}
        if process.incarnation == 1:
            {crash}
        process.put(("stop",))
        join()
        process.finish()
    """
    run_job(job_cluster, space, "--stream-count=2", "--", sys.executable, "-c", program)


def test_suspension_in_the_main_thread_is_no_crash(job_cluster: Path, space: str) -> None:
    """The worker may be stopped before its main thread ends, which prints nothing either."""
    program = """if True:
        import threading, time, tuplelog
        barrier = threading.Barrier(2)
        def run_stream(index):
            with tuplelog.open(stream=index) as process:
                process.complete_restore()
                process.put(("started", index))
                while index == 0 and not process.is_suspend_requested():
                    time.sleep(0.05)
                barrier.wait()
                process.suspend(b"state")
        threading.Thread(target=time.sleep, args=[600]).start()
        threading.Thread(target=run_stream, args=[1]).start()
        run_stream(0)
    """
    run_job(job_cluster, space, "--detach", "--stream-count=2", "--", sys.executable, "-c", program)
    wait_until(lambda: len(list_tuples(job_cluster, space, "started", int)) == 2)
    run_tuplelog(job_cluster, "job", "suspend", space)
    assert "main thread" not in run_tuplelog(job_cluster, "job", "logs", space).stdout
