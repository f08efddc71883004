"""A failure that unwinds the stack of Python finishes no external process."""

import contextlib
import subprocess
import sys
import textwrap

from testbed.space import Space, create_command

PROLOGUE = """
import asyncio, contextlib, sys, tuplelog
def open_process():
    return tuplelog.open(space="unwinding", name=sys.argv[1])
def finish_process():
    process.finish()
"""
FAILURES = {
    "uncaught": """
        try: 1 / 0
        finally: process.finish()
    """,
    "exit-code": """
        try: sys.exit("unstable")
        finally: finish_process()
    """,
    "branches": """
        try: process.put(("day", 1 / 0))
        finally:
            for _ in range(2):
                with contextlib.suppress(KeyError): {}[0]
            if process.sequence == 0: finish_process()
            with contextlib.nullcontext(): pass
    """,
    "context-manager": """
        @contextlib.contextmanager
        def manage_process():
            try: yield
            finally: process.finish()
        with manage_process(): 1 / 0
    """,
    "coroutine": """
        async def run_model():
            try: await asyncio.to_thread(lambda: 1 / 0)
            finally: process.finish()
        asyncio.run(run_model())
    """,
    "exception-caught-again": """
        def report_error(error):
            with contextlib.suppress(EOFError): raise error
        try: raise EOFError
        finally:
            report_error(sys.exception())
            process.finish()
    """,
    "shared-future": """
        async def run_model(future):
            try: await future
            finally:
                await asyncio.gather(ignore_error(future))
                finish_process()
        async def ignore_error(future):
            with contextlib.suppress(EOFError): await future
        async def run_tasks():
            (future := asyncio.Future()).set_exception(EOFError())
            await run_model(future)
        asyncio.run(run_tasks())
    """,
    "try-block-of-callee": """
        def finish_quietly():
            try:
                with contextlib.nullcontext(): process.finish()
            except KeyError as error: pass
        try: 1 / 0
        finally: finish_quietly()
    """,
    "open-in-except-block": """
        process.close()
        try: {}[0]
        except KeyError: process = open_process()
        try: 1 / 0
        finally: process.finish()
    """,
}
SUCCESSES = {
    "no-exception": """
        try: pass
        finally: process.finish()
    """,
    "except-block": """
        try: 1 / 0
        except ZeroDivisionError as error:
            try: pass
            finally: finish_process()
            sys.exit(0)
    """,
    "except-block-that-raises": """
        try: 1 / 0
        except ZeroDivisionError:
            process.finish()
            raise SystemExit
    """,
    "exception-group": """
        try: raise ExceptionGroup("end", [EOFError()])
        except* EOFError: process.finish()
    """,
    "handled-exception": """
        try: 1 / 0
        except ZeroDivisionError: pass
        finally: process.finish()
    """,
    "return": """
        def run_model():
            try: 1 / 0
            finally:
                process.finish()
                return
        run_model()
    """,
    "exit-stack": """
        with contextlib.suppress(EOFError), contextlib.ExitStack() as stack:
            stack.callback(process.finish)
            raise EOFError
    """,
    "exit-code-0": """
        try: sys.exit(0)
        finally: process.finish()
    """,
    "end-of-iterator": """
        with contextlib.suppress(StopIteration):
            try: next(iter([]))
            finally: process.finish()
    """,
    "closed-generator": """
        def generate_days():
            try: yield 1
            finally: process.finish()
        next(days := generate_days())
        days.close()
    """,
    "cancelled-task": """
        async def serve_requests():
            try: await asyncio.sleep(600)
            finally: process.finish()
        async def run_server():
            task = asyncio.create_task(serve_requests())
            await asyncio.sleep(0)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError): await task
        asyncio.run(run_server())
    """,
    "later-open": """
        process.close()
        with contextlib.suppress(ZeroDivisionError):
            try: 1 / 0
            finally:
                with open_process() as process: process.put(("failed",))
    """,
    "later-open-in-except-block": """
        process.close()
        with contextlib.suppress(ZeroDivisionError):
            try: 1 / 0
            finally:
                try: {}[0]
                except KeyError: process = open_process()
                process.finish()
    """,
    "shared-future-in-except-block": """
        async def observe_future(future):
            try: await future
            finally: await asyncio.sleep(600)
        async def run_model():
            (future := asyncio.Future()).set_exception(EOFError())
            try: await future
            except EOFError:
                task = asyncio.create_task(observe_future(future))
                await asyncio.sleep(0)
                process.finish()
        asyncio.run(run_model())
    """,
    "except-block-of-callee": """
        def drain_input():
            try: raise EOFError
            except EOFError as error:
                with contextlib.nullcontext(): process.finish()
                raise SystemExit
        try: sys.exit(0)
        finally: drain_input()
    """,
    "reader": """
        with contextlib.suppress(ZeroDivisionError):
            reader = tuplelog.open(space="unwinding", name=sys.argv[1], read_only=True)
            try: 1 / 0
            finally: reader.finish()
        process.finish()
    """,
}


def run_program(space: Space, name: str, body: str) -> subprocess.CompletedProcess[str]:
    program = f"{PROLOGUE}process = open_process(){textwrap.dedent(body)}"
    command, environment = [sys.executable, "-c", program, name], space.cluster.get_environment()
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def is_finished(space: Space, name: str) -> bool:
    return "AlreadyFinished" in run_program(space, name, "").stderr


def test_finish_in_a_finally_block_keeps_the_log_of_an_external_process(space: Space) -> None:
    with contextlib.suppress(Exception):
        process = space.open()
        try:
            process.put(("day", 1))
            raise FloatingPointError
        finally:
            process.finish()
    history = space.cluster.run("process", "history", "--space", space.name, "main")
    assert history.returncode == 0


def test_finish_is_refused_only_in_the_finally_block_of_a_failure(space: Space) -> None:
    errors = {}
    for name, body in (FAILURES | SUCCESSES).items():
        result = run_program(space, name, body)
        is_refused = "call it only at the end of the work" in result.stderr
        expected = (1, True, False) if name in FAILURES else (0, False, True)
        if (result.returncode, is_refused, is_finished(space, name)) != expected:
            errors[name] = result.stderr
    assert not errors, list(errors)


def test_worker_and_its_replay_may_finish_in_a_finally_block(space: Space) -> None:
    program = """
    import contextlib, os, time, tuplelog
    process = tuplelog.open()
    process.put(("day", 1))
    while not os.path.exists("end") and "TUPLELOG_READ_ONLY_REPLAY" not in os.environ:
        time.sleep(0.05)
    with contextlib.suppress(EOFError):
        try:
            raise EOFError
        finally:
            process.finish()
    """
    space.submit_job(*create_command(program))
    space.wait_for_tuples(("day", int), 1)
    options = ["--space", space.name, "worker-0"]
    space.cluster.run_checked("process", "replay", *options, *create_command(program))
    (space.cluster.working_directory / "end").touch()
    space.wait_for_job()
