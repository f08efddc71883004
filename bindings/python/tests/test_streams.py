"""Workers with several streams, and the opens that must not disturb a worker."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import (
    find_job,
    list_tuples,
    run_command,
    run_job,
    run_tuplelog,
    start_cluster,
    write_program,
)

import tuplelog
from testbed.waiting import wait_until

# Each stream adds its steps to a sum, through the space. Stream 1 kills the first incarnation after
# two checkpoints. The arguments select threads or OS processes, and variables or a file.
STREAMS = """
import json, multiprocessing, os, signal, sys, threading, time, tuplelog

def run_stream(index):
    with tuplelog.open(stream=index) as process:
        assert (process.stream_index, process.stream_count) == (index, 3)
        state, path = {"step": 0, "total": 0, "saved_count": 0}, process.restart_path
        if sys.argv[2] == "variables":
            state = process.restore_variables() or state
        elif process.restore_file(path):
            state = json.loads(path.read_text())
        process.complete_restore()
        os.write(1, f"restored {index} {process.incarnation} {state['step']}\\n".encode())
        while state["step"] < STEP_COUNT:
            process.put(("term", (index + 1) % 3, state["step"]))
            state["total"] += process.take(("term", index, int))[2]
            state["step"] += 1
            time.sleep(0.02)
            if index == 0:
                is_due.value = process.is_checkpoint_due()
            barrier.wait()
            if is_due.value:
                state["saved_count"] += 1
                if sys.argv[2] == "variables":
                    process.checkpoint(state)
                else:
                    path.write_text(json.dumps(state))
                    process.checkpoint_file(path)
            if (index, process.incarnation, state["saved_count"]) == (1, 1, 2):
                os.kill(os.getpid(), signal.SIGKILL)
            barrier.wait()
        process.put(("total", index, state["total"]))

STEP_COUNT = 300
context = multiprocessing.get_context("fork")
barrier, is_due = context.Barrier(3), context.Value("b")
task_type = threading.Thread if sys.argv[1] == "threads" else context.Process
tasks = [task_type(target=run_stream, args=[index]) for index in range(3)]
[task.start() for task in tasks]
[task.join() for task in tasks]
"""


@pytest.mark.parametrize("spare_count", [0, 1])
@pytest.mark.parametrize(("tasks", "checkpoint"), [("threads", "variables"), ("processes", "file")])
def test_streams_restore_their_parts_of_one_checkpoint(
    job_cluster: Path, space: str, tmp_path: Path, tasks: str, checkpoint: str, spare_count: int
) -> None:
    options = ["--stream-count=3", "--replay-budget=1s", f"--spares={spare_count}"]
    options += ["--", sys.executable]
    output = run_job(
        job_cluster, space, *options, write_program(tmp_path, STREAMS), tasks, checkpoint
    )

    restores = [line.split()[-2:] for line in output.splitlines() if "restored" in line]
    steps = [int(step) for incarnation, step in restores if incarnation == "2"]
    assert steps == [steps[0]] * 3, output
    assert steps[0] > 0
    expected = [("total", index, sum(range(300))) for index in range(3)]
    assert list_tuples(job_cluster, space, "total", int, int) == expected
    assert list_tuples(job_cluster, space, "term", int, int) == []


def test_call_may_follow_the_finish_of_another_stream(job_cluster: Path, space: str) -> None:
    program = """if True:
        import threading, tuplelog
        def run_task():
            with tuplelog.open(stream=1) as stream:
                stream.complete_restore()
                stream.put(("result", 1))
        with tuplelog.open(stream=0) as process:
            process.complete_restore()
            (thread := threading.Thread(target=run_task)).start()
            thread.join()
            process.put(("result", 0))
            assert process.incarnation > 1
    """
    run_job(job_cluster, space, "--stream-count=2", "--", sys.executable, "-c", program)
    assert list_tuples(job_cluster, space, "result", int) == [("result", 0), ("result", 1)]


def test_misuse_of_streams_is_refused_without_an_effect(job_cluster: Path, space: str) -> None:
    program = """if True:
        import pytest, tuplelog
        with tuplelog.open(stream=0) as first, tuplelog.open(stream=1) as second:
            with pytest.raises(ValueError, match="complete_restore"):
                first.put(("early",))
            first.complete_restore()
            second.complete_restore()
            with pytest.raises(ValueError, match="stream 0"):
                second.is_checkpoint_due()
            with pytest.raises(ValueError, match="checkpoint"):
                first.checkpoint(b"", wait=True)
            first.put(("incarnation", second.incarnation))
    """
    run_job(job_cluster, space, "--stream-count=2", "--", sys.executable, "-c", program)
    assert list_tuples(job_cluster, space, "incarnation", int) == [("incarnation", 1)]
    assert list_tuples(job_cluster, space, "early") == []


OPEN_IN_THREAD = """import threading, tuplelog
with tuplelog.open():
    (thread := threading.Thread(target=lambda: tuplelog.open({}))).start()
    thread.join()
"""
OPEN = "import tuplelog; tuplelog.open().finish()"


@pytest.mark.parametrize(
    ("stream_count", "script", "program", "cause"),
    [
        (1, '"$0" -c "$1"', OPEN_IN_THREAD.format("name='io'"), 'cannot open process "io"'),
        (1, '"$0" -c "$1"', OPEN_IN_THREAD.format("stream=1"), "stream_count is 1"),
        (1, '"$0" -c "$1"; "$0" -c "$1" | cat', OPEN, "finished"),
        (0, '"$0" -c "$1" | cat', OPEN, "stream_count is 0"),
        (2, '"$0" -c "$1" | cat', OPEN, "stream_count is 2"),
    ],
)
def test_refused_open_fails_a_worker_that_exits_with_0(
    job_cluster: Path, space: str, stream_count: int, script: str, program: str, cause: str
) -> None:
    options = ["--space", space, "--max-failures=1", f"--stream-count={stream_count}"]
    command = ["sh", "-c", script, sys.executable, program]
    result = run_tuplelog(job_cluster, "run", *options, "--", *command)
    assert result.returncode == 1, result.stderr
    assert re.search(f"an open was refused: .*{cause}", result.stderr), result.stderr


def test_external_process_has_one_stream(cluster: Path, space: str) -> None:
    with pytest.raises(tuplelog.ConfigurationError, match="--stream-count"):
        tuplelog.open(cluster, space, "model", stream=1)
    with tuplelog.open(cluster, space, "model", stream=0) as process:
        assert (process.stream_index, process.stream_count, process.incarnation) == (0, 1, 1)


def test_spawned_worker_has_its_own_stream_count(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import os, sys, tuplelog
        streams = [tuplelog.open(stream=index) for index in range(int(sys.argv[1]))]
        [stream.complete_restore() for stream in streams]
        if len(streams) == 1:
            streams[0].spawn("pair", [sys.executable, __file__, "2"], stream_count=2)
            streams[0].spawn("plain", ["true"], stream_count=0)
        for stream in streams:
            stream.put((stream.name, stream.stream_index, stream.stream_count))
            stream.finish()
    """
    run_job(job_cluster, space, "--", sys.executable, write_program(tmp_path, program), "1")
    expected = [("pair", 0, 2), ("pair", 1, 2), ("worker-0", 0, 1)]
    assert list_tuples(job_cluster, space, str, int, int) == expected


def test_spawned_worker_has_its_own_slots_and_cores(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import os, sys, tuplelog
        with tuplelog.open() as process:
            if process.name == "worker-0":
                try:
                    process.spawn("none", ["true"], machine_count=0)
                except ValueError as error:
                    assert "machine_count is 0" in str(error)
                command = [sys.executable, __file__]
                process.spawn("gang", command, slots_per_machine=3, cores=1, memory=1000)
            else:
                slot_count = int(os.environ["TUPLELOG_SLOTS_PER_MACHINE"])
                process.put((process.name, slot_count, len(os.sched_getaffinity(0))))
    """
    run_job(job_cluster, space, "--", sys.executable, write_program(tmp_path, program))
    assert list_tuples(job_cluster, space, str, int, int) == [("gang", 3, 1)]


def test_replay_waits_for_every_stream_and_changes_nothing(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import os, sys, threading, time, tuplelog
        def run_stream(index):
            with tuplelog.open(stream=index) as process:
                process.complete_restore()
                time.sleep(index)
                if sys.argv[1] == "external":
                    tuplelog.open(name="other", external=True).put(("sample", 2, "external"))
                process.put(("sample", index, sys.argv[1] if index else "logged"))
                process.take(("stop",))
        threading.Thread(target=run_stream, args=[1], daemon=True).start()
        run_stream(0)
    """
    command = ["--", sys.executable, str(write_program(tmp_path, program))]
    run_job(job_cluster, space, "--stream-count=2", "--detach", *command, "logged")
    wait_until(lambda: len(list_tuples(job_cluster, space, "sample", int, str)) == 2)
    replay = ["process", "replay", "--space", space, "worker-0", *command]
    assert "suspend" in run_tuplelog(job_cluster, *replay, "logged").stderr
    run_tuplelog(job_cluster, "job", "suspend", find_job(job_cluster, space), "--timeout=0s")

    assert run_tuplelog(job_cluster, *replay, "logged").returncode == 0
    for sample, cause in [("changed", "diverged"), ("external", "`read_only`")]:
        result = run_tuplelog(job_cluster, *replay, sample)
        assert result.returncode == 1, result.stderr
        assert cause in result.stderr
    assert len(list_tuples(job_cluster, space, "sample", int, str)) == 2


def test_worker_opens_another_name_space_or_cluster_only_as_external(
    job_cluster: Path, cluster: Path, space: str
) -> None:
    program = """if True:
        import pytest, sys, tuplelog
        with tuplelog.open() as process:
            space = process.space + "-b"
            for target in ({"name": "a"}, {"space": space}, {"cluster": sys.argv[1]}):
                with pytest.raises(tuplelog.ConfigurationError, match="`stream`.*`external`"):
                    tuplelog.open(**target)
                other = tuplelog.open(**{"name": "a", **target}, external=True)
                assert (other.incarnation, other.rank) == (1, None)
                other.put(("external",))
    """
    command = ["--max-failures=1", "--", sys.executable, "-c", program, str(cluster)]
    result = run_tuplelog(job_cluster, "run", "--space", space, *command)
    assert "an open was refused" in result.stderr
    assert "Traceback" not in result.stdout
    for target in [(job_cluster, space), (job_cluster, f"{space}-b"), (cluster, space)]:
        assert list_tuples(*target, "external") == [("external",)]


def test_child_process_neither_fences_nor_finishes_its_worker(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import multiprocessing, subprocess, sys, tuplelog
        def open_in_child():
            with tuplelog.open(read_only=True) as process:
                assert process.restore_variables() == {"step": 1}
            try:
                with tuplelog.open():
                    pass
            except tuplelog.Error:
                sys.exit(7)
        def run_children():
            yield subprocess.run([sys.executable, __file__, "child"]).returncode
            for method in ("fork", "spawn"):
                child = multiprocessing.get_context(method).Process(target=open_in_child)
                child.start()
                child.join()
                yield child.exitcode
        if __name__ == "__main__" and sys.argv[1:]:
            open_in_child()
        elif __name__ == "__main__":
            with tuplelog.open() as process:
                process.checkpoint({"step": 1}, wait=True)
                process.put(("codes", process.incarnation, *run_children()))
            assert list(run_children()) == [7, 7, 7]
    """
    command = ["--max-failures=1", "--", sys.executable, str(write_program(tmp_path, program))]
    result = run_tuplelog(job_cluster, "run", "--space", space, *command)
    assert "an open was refused" in result.stderr
    assert "Traceback" not in result.stdout
    assert list_tuples(job_cluster, space, "codes", int, int, int, int) == [("codes", 1, 7, 7, 7)]


def test_inspecting_script_cannot_finish_a_suspended_worker(
    job_cluster: Path, space: str, tmp_path: Path
) -> None:
    program = """
        import tuplelog
        with tuplelog.open() as process:
            if process.restored_checkpoint is None:
                process.put(("started",))
                while not process.is_suspend_requested():
                    process.try_take(("nothing",))
                process.suspend({"step": 5})
            process.put(("step", process.restore_variables()["step"]))
    """
    run_job(job_cluster, space, "--detach", "--", sys.executable, write_program(tmp_path, program))
    job = find_job(job_cluster, space)
    wait_until(lambda: list_tuples(job_cluster, space, "started"))
    run_command("job", "suspend", job, "--cluster", job_cluster)

    with pytest.raises(tuplelog.Error, match=r"read.only"):
        tuplelog.open(job_cluster, space, "worker-0")
    with tuplelog.open(job_cluster, space, "worker-0", read_only=True) as process:
        assert process.restore_variables() == {"step": 5}
        with pytest.raises(ValueError, match=r"read.only"):
            process.put(("step", 0))

    run_command("job", "resume", job, "--cluster", job_cluster)
    run_command("job", "attach", job, "--cluster", job_cluster)
    assert list_tuples(job_cluster, space, "step", int) == [("step", 5)]
    with tuplelog.open(job_cluster, space, "worker-0", read_only=True) as process:
        assert process.restore_variables() == {"step": 5}


@pytest.mark.parametrize(
    "failure",
    [
        "atexit.register(process.finish); sys.exit(1)",
        "process.finish(); 1 / 0",
        "try: 1 / 0\n    finally: process.finish()",
        "signal.signal(15, lambda *_: sys.exit(0))\n    with process: signal.raise_signal(15)",
        "signal.signal(15, lambda *_: [process.finish(), sys.exit(0)]); signal.raise_signal(15)",
    ],
)
def test_failing_worker_is_continued_from_its_checkpoint(
    job_cluster: Path, space: str, failure: str
) -> None:
    program = f"""
import atexit, signal, sys, tuplelog
process = tuplelog.open()
if process.restored_checkpoint is None:
    process.checkpoint(b"state", wait=True)
    {failure}
process.put(("restored", process.restored_checkpoint))
process.finish()
"""
    run_job(job_cluster, space, "--", sys.executable, "-c", program)
    assert list_tuples(job_cluster, space, "restored", bytes) == [("restored", b"state")]


def test_worker_that_leaves_its_loop_when_its_agent_stops_is_continued(space: str) -> None:
    program = """if True:
        import signal, threading, tuplelog
        is_stopping = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: is_stopping.set())
        with tuplelog.open() as process:
            if process.restored_checkpoint is None:
                process.checkpoint(b"state", wait=True)
                process.put(("started",))
                is_stopping.wait()
                process.checkpoint(b"partial state", wait=True)
            else:
                process.put(("started",))
                process.put(("restored", process.restored_checkpoint))
    """
    with start_cluster(1, agent_count=1) as cluster:
        run_job(cluster, space, "--detach", "--", sys.executable, "-c", program)
        wait_until(lambda: list_tuples(cluster, space, "started"))
        nodes = json.loads((cluster.parent / "nodes.json").read_text())
        (pid,) = [node["pid"] for node in nodes if node["role"] == "agent"]
        stat_path = Path(f"/proc/{pid}/stat")

        subprocess.run(["kill", str(pid)], check=True)
        wait_until(lambda: not stat_path.exists() or ") Z " in stat_path.read_text())
        run_command("local", "start", "--dir", cluster.parent)

        run_command("job", "attach", find_job(cluster, space), "--cluster", cluster)
        assert list_tuples(cluster, space, "restored", bytes) == [("restored", b"state")]
