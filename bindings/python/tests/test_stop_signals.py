"""A worker that a signal or a hidden failure has cut short is restarted after exit code 0."""

import sys
from pathlib import Path

import pytest
from conftest import list_tuples, run_job, run_tuplelog

# Only the first start of a program is disturbed.
PROLOGUE = """
import multiprocessing, os, signal, sys, threading, time, tuplelog
is_first_start = not os.path.exists("started")
open("started", "w").close()
flag = threading.Event()
def install_handler(number=signal.SIGTERM): signal.signal(number, lambda *_: flag.set())
def send_signal(number=signal.SIGTERM): is_first_start and os.kill(os.getpid(), number)
"""
LOOP = """
for step in range(200):
    if flag.is_set():
        break
    process.put(("step", step))
    {in_loop}
process.finish()
"""


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(
    ("start", "in_loop"),
    [
        *(
            (
                f"install_handler({number}); process = tuplelog.open()",
                f"step == 3 and send_signal({number})",
            )
            for number in (f"signal.SIG{name}" for name in ("HUP", "INT", "TERM", "USR1", "XCPU"))
        ),
        ("install_handler(); process = tuplelog.open(); send_signal()", "pass"),
        ("process = tuplelog.open(); install_handler()", "step == 0 and send_signal()"),
        (
            "process = tuplelog.open()",
            "step == 150 and [install_handler(), time.sleep(0.002)]; step == 151 and send_signal()",
        ),
        (
            "signal.pthread_sigmask(signal.SIG_BLOCK, [15]); process = tuplelog.open()",
            "step == 3 and send_signal(); signal.sigpending() and flag.set()",
        ),
        (
            "signal.signal(2, signal.default_int_handler); process = tuplelog.open()",
            "try: step == 3 and send_signal(2)\n    except KeyboardInterrupt: break",
        ),
    ],
)
def test_worker_that_leaves_its_loop_after_a_signal_is_restarted_without_a_failure(
    job_cluster: Path, space: str, start: str, in_loop: str
) -> None:
    program = PROLOGUE + start + LOOP.format(in_loop=in_loop)
    output = run_job(job_cluster, space, "--max-failures=1", "--", sys.executable, "-c", program)
    assert list_tuples(job_cluster, space, "step", int) == [("step", step) for step in range(200)]
    assert "has received signal" in output


@pytest.mark.parametrize(
    "start",
    [
        "install_handler(); send_signal(); process = tuplelog.open()",
        "process = tuplelog.open(); time.sleep(0.3); install_handler(); send_signal()",
        "signal.pthread_sigmask(signal.SIG_BLOCK, [15]); process = tuplelog.open()\n"
        "is_first_start and os.system('kill $PPID') == 0 and signal.sigwait([15]) and flag.set()",
    ],
)
@pytest.mark.parametrize(
    "effect",
    [
        "process.put(('result', 0))",
        "process.checkpoint(b'0', wait=True)",
        "process.suspend(b'0')",
        "process.finish()",
    ],
)
def test_nothing_counts_after_a_stop_signal(
    job_cluster: Path, space: str, start: str, effect: str
) -> None:
    program = f"""
{start}
if flag.is_set():
    {effect}
    sys.exit(0)
process.put(("result", int(process.restored_checkpoint or 1)))
process.finish()
"""
    run_job(job_cluster, space, "--max-failures=1", "--", sys.executable, "-c", PROLOGUE + program)
    assert list_tuples(job_cluster, space, "result", int) == [("result", 1)]


def test_signal_to_the_parent_of_a_program_fences_it(job_cluster: Path, space: str) -> None:
    program = """
context = multiprocessing.get_context("fork")
barrier, is_stopping = context.Barrier(2), context.Event()
def run_stream():
    with tuplelog.open() as process:
        barrier.wait(), barrier.wait()
        process.put(("result", int(not is_stopping.is_set())))
child = context.Process(target=run_stream)
child.start(), install_handler(), barrier.wait(), send_signal()
is_first_start and flag.wait() and is_stopping.set()
barrier.wait(), child.join()
"""
    command = ["sh", "-c", '"$0" -c "$1" | cat', sys.executable, PROLOGUE + program]
    run_job(job_cluster, space, "--max-failures=1", "--", *command)
    assert list_tuples(job_cluster, space, "result", int) == [("result", 1)]


def test_native_handler_of_a_program_that_makes_no_call_is_observed(
    job_cluster: Path, space: str
) -> None:
    program = """
import ctypes
def get_native_handler():
    action = (ctypes.c_size_t * 32)()
    ctypes.CDLL(None).sigaction(15, None, action)
    return action[0]
with tuplelog.open() as process:
    if is_first_start:
        callback = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: flag.set())
        ctypes.CDLL(None).signal(15, callback)
        handler = ctypes.cast(callback, ctypes.c_void_p).value
        deadline = time.monotonic() + 30
        while get_native_handler() == handler and time.monotonic() < deadline:
            time.sleep(0.01)
        send_signal()
    if not flag.is_set():
        process.put(("result",))
"""
    run_job(job_cluster, space, "--", sys.executable, "-c", PROLOGUE + program)
    assert list_tuples(job_cluster, space, "result") == [("result",)]


@pytest.mark.parametrize("stream_count", [1, 2])
def test_signal_after_finish_restarts_the_worker(
    job_cluster: Path, space: str, stream_count: int
) -> None:
    program = f"""
processes = [tuplelog.open(stream=index) for index in range({stream_count})]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
[process.complete_restore() for process in processes]
[process.finish() for process in processes]
send_signal()
open("result", "w").close()
"""
    options = ["--max-failures=1", f"--stream-count={stream_count}"]
    run_job(job_cluster, space, *options, "--", sys.executable, "-c", PROLOGUE + program)
    assert Path("result").exists()


@pytest.mark.parametrize("failure", ["send_signal(9)", "send_signal()", "1 / (not is_first_start)"])
def test_pipeline_does_not_hide_a_failure_after_finish(
    job_cluster: Path, space: str, failure: str
) -> None:
    program = PROLOGUE + f"tuplelog.open().finish(); {failure}; open('result', 'w').close()"
    run_job(job_cluster, space, "--", "sh", "-c", '"$0" -c "$1" | cat', sys.executable, program)
    assert Path("result").exists()


@pytest.mark.parametrize("stream_count", [1, 2])
def test_signal_from_outside_the_pool_restarts_a_child_after_its_finish(
    job_cluster: Path, space: str, stream_count: int
) -> None:
    program = f"""
install_handler()
def run_stream(index):
    with tuplelog.open(stream=index) as process:
        process.complete_restore()
    is_first_start and os.system("kill $PPID") == 0 and flag.wait()
    flag.is_set() or open("result", "w").close()
context = multiprocessing.get_context("fork")
children = [context.Process(target=run_stream, args=[index]) for index in range({stream_count})]
[child.start() for child in children], [child.join() for child in children]
"""
    options = ["--max-failures=1", f"--stream-count={stream_count}"]
    run_job(job_cluster, space, *options, "--", sys.executable, "-c", PROLOGUE + program)
    assert Path("result").exists()


@pytest.mark.parametrize("failure", ["send_signal(9)", "send_signal()", "1 / (not is_first_start)"])
def test_parent_does_not_hide_a_failure_of_its_child_after_finish(
    job_cluster: Path, space: str, failure: str
) -> None:
    program = f"""
def run_stream():
    tuplelog.open().finish()
    {failure}
    open("result", "w").close()
child = multiprocessing.get_context("fork").Process(target=run_stream)
child.start(), child.join()
"""
    run_job(job_cluster, space, "--", sys.executable, "-c", PROLOGUE + program)
    assert Path("result").exists()


def test_program_that_outlives_its_command_is_restarted(job_cluster: Path, space: str) -> None:
    program = """
tuplelog.open().finish()
if is_first_start:
    open("finished", "w").close()
    time.sleep(600)
open("result", "w").close()
"""
    script = '"$0" -c "$1" & until rm finished || ! kill -0 $!; do sleep 0.05; done 2>/dev/null'
    run_job(job_cluster, space, "--", "sh", "-c", script, sys.executable, PROLOGUE + program)
    assert Path("result").exists()


@pytest.mark.parametrize("handler", ["signal.SIG_DFL", "lambda *_: os._exit(0)"])
@pytest.mark.parametrize("count", [1, 2])
def test_pool_may_terminate_the_children_whose_streams_have_finished(
    job_cluster: Path, space: str, handler: str, count: int
) -> None:
    program = f"""
assert is_first_start
signal.signal(signal.SIGTERM, {handler})
context = multiprocessing.get_context("fork")
barrier = context.Barrier({count} + 1)
def run_stream(index):
    with tuplelog.open(stream=index) as process:
        process.complete_restore()
    barrier.wait()
    while True:
        time.sleep(0.01)
children = [context.Process(target=run_stream, args=[index]) for index in range({count})]
[child.start() for child in children], barrier.wait()
[(child.terminate(), child.join()) for child in children]
"""
    command = [sys.executable, "-c", PROLOGUE + program]
    run_job(job_cluster, space, f"--stream-count={count}", "--", *command)


def test_ignored_signal_and_signal_of_a_child_do_not_stop_the_worker(
    job_cluster: Path, space: str
) -> None:
    program = """
assert is_first_start
install_handler(), signal.signal(signal.SIGHUP, signal.SIG_IGN)
with tuplelog.open():
    send_signal(signal.SIGHUP)
    if os.fork() == 0:
        send_signal()
        os._exit(not flag.wait(30))
    assert os.wait()[1] == 0
"""
    run_job(job_cluster, space, "--", sys.executable, "-c", PROLOGUE + program)


def test_worker_refuses_a_checkpoint_after_a_suppressed_keyboard_interrupt(
    job_cluster: Path, space: str
) -> None:
    program = """
signal.signal(signal.SIGINT, signal.default_int_handler)
with tuplelog.open() as process:
    process.put(("first",))
    signal.signal(signal.SIGINT, signal.default_int_handler)
    process.put(("second",))
    try:
        send_signal(signal.SIGINT)
    except KeyboardInterrupt:
        pass
    process.checkpoint(b"state")
"""
    command = [sys.executable, "-c", PROLOGUE + program]
    result = run_tuplelog(job_cluster, "run", "--space", space, "--", *command)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("this checkpoint is refused") == 1
