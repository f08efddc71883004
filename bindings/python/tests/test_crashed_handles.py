"""The crash of one handle restarts its worker, whichever thread or OS process has the others."""

import subprocess
import sys
from pathlib import Path

import pytest
from conftest import run_job


def check_task_of_crashed_child_is_solved(job_cluster: Path, space: str, statement: str) -> None:
    program = f"""if True:
        import multiprocessing, os, tuplelog
        def solve_task():
            with tuplelog.open(name="solver") as handle:
                handle.take(("task",))
                if handle.incarnation == 1:
                    {statement}
                print("solved")
        with tuplelog.open() as process:
            process.put(("task",))
            child = multiprocessing.get_context("fork").Process(target=solve_task)
            child.start()
            child.join()
    """
    assert "solved" in run_job(job_cluster, space, "--", sys.executable, "-c", program)


def test_exception_in_a_child_process_prevents_the_finish_of_its_worker(
    job_cluster: Path, space: str
) -> None:
    check_task_of_crashed_child_is_solved(job_cluster, space, "raise OSError")


@pytest.mark.xfail(
    raises=subprocess.CalledProcessError, strict=True, reason="see Known issues in README.md"
)
def test_killed_child_process_prevents_the_finish_of_its_worker(
    job_cluster: Path, space: str
) -> None:
    check_task_of_crashed_child_is_solved(job_cluster, space, "os.kill(os.getpid(), 9)")


@pytest.mark.parametrize(
    ("child_type", "crashing_handle"), [("Process", "own"), ("Thread", "further")]
)
def test_wait_for_a_crashed_handle_does_not_prevent_the_restart(
    job_cluster: Path, space: str, child_type: str, crashing_handle: str
) -> None:
    program = f"""if True:
        import multiprocessing, tuplelog
        from threading import Thread
        Process = multiprocessing.get_context("fork").Process
        def answer_request():
            with tuplelog.open(name="server") as handle:
                handle.put(("ready",))
                handle.take(("request",))
                assert handle.incarnation > 1 or {crashing_handle != "further"}
                handle.put(("reply",))
        with tuplelog.open() as process:
            child = {child_type}(target=answer_request)
            child.start()
            process.take(("ready",))
            assert process.incarnation > 1 or {crashing_handle != "own"}
            process.put(("request",))
            process.take(("reply",))
            child.join()
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program)


def test_handled_failures_of_child_processes_do_not_restart_their_worker(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import os, sys, tuplelog
        with tuplelog.open() as process:
            assert process.incarnation == 1
            if os.fork() == 0:
                with tuplelog.open(name="solver"):
                    sys.exit(1)
            os.wait()
            tuplelog.open(name="closed").close()
            with tuplelog.open(name="solver") as handle:
                # This exceeds the 20 s after which a crash ends the other calls.
                try:
                    handle.take(("missing",), timeout=23)
                except TimeoutError:
                    pass
            tuplelog.open(name="closed").finish()
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program)


def test_exception_that_a_replay_repeats_and_handles_ends_no_call(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import contextlib, tuplelog
        with tuplelog.open() as process:
            assert process.incarnation == 1
            tuplelog.open(name="solver").close()
            with contextlib.suppress(OSError), tuplelog.open(name="solver"):
                raise OSError
            with contextlib.suppress(TimeoutError):
                process.take(("missing",), timeout=33)
            tuplelog.open(name="solver").finish()
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program)


def test_crash_of_the_own_handle_in_an_exited_os_process_ends_no_call(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import contextlib, os, sys, tuplelog
        if os.fork() == 0:
            with tuplelog.open():
                sys.exit(1)
        os.wait()
        with tuplelog.open(name="stage") as handle, contextlib.suppress(TimeoutError):
            assert handle.incarnation == 1
            handle.take(("missing",), timeout=23)
        tuplelog.open().finish()
    """
    run_job(job_cluster, space, "--", sys.executable, "-c", program)


def check_orphan_in_a_pipeline_ends(
    job_cluster: Path, space: str, statement: str, opens_after_crash: bool
) -> None:
    """The listener inherits the pipe, so the worker exits only after the listener."""
    listener = f"""if True:
        import os, sys, time, tuplelog
        incarnation, parent_pid = sys.argv[1:]
        while {opens_after_crash} and incarnation == "1" and os.path.exists("/proc/" + parent_pid):
            time.sleep(0.01)
        with tuplelog.open(name="listener") as handle:
            handle.put(("ready",))
            if handle.take(("stop",), timeout=45) is None:
                print("not restarted")
    """
    program = f"""if True:
        import os, subprocess, sys, tuplelog
        with tuplelog.open() as process:
            arguments = [sys.argv[1], str(process.incarnation), str(os.getpid())]
            command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-c", *arguments]
            child = subprocess.Popen(command)
            if not {opens_after_crash}:
                process.take(("ready",))
            if process.incarnation == 1:
                {statement}
            process.put(("stop",))
            assert child.wait() == 0
    """
    command = ["bash", "-c", 'set -o pipefail; "$@" | cat', "bash", sys.executable, "-c", program]
    assert "not restarted" not in run_job(job_cluster, space, "--", *command, listener)


@pytest.mark.parametrize("opens_after_crash", [False, True])
def test_child_of_a_crashed_program_in_a_pipeline_does_not_prevent_the_restart(
    job_cluster: Path, space: str, opens_after_crash: bool
) -> None:
    check_orphan_in_a_pipeline_ends(job_cluster, space, "raise OSError", opens_after_crash)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see Known issues in README.md")
def test_child_of_a_killed_program_in_a_pipeline_does_not_prevent_the_restart(
    job_cluster: Path, space: str
) -> None:
    check_orphan_in_a_pipeline_ends(job_cluster, space, "os.kill(os.getpid(), 9)", False)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see Known issues in README.md")
def test_exception_in_a_later_incarnation_ends_the_wait_for_its_handle(
    job_cluster: Path, space: str
) -> None:
    program = """if True:
        import contextlib, tuplelog
        with tuplelog.open() as process:
            if process.incarnation == 1:
                tuplelog.open(name="solver").close()
                with contextlib.suppress(OSError), tuplelog.open(name="solver"):
                    raise OSError
                with contextlib.suppress(TimeoutError):
                    process.take(("result",), timeout=33)
                print("not restarted")
            tuplelog.open(name="solver").finish()
    """
    assert "not restarted" not in run_job(job_cluster, space, "--", sys.executable, "-c", program)
