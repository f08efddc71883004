"""What tuplelog writes for a user is durable, complete and as private as what it replaces."""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from typing import Any

import numpy
import pytest

from testbed.cluster import Cluster
from testbed.processes import is_running, pause_processes
from testbed.regressions.scripts import (
    IN_SCRATCH,
    create_arguments,
    read_file,
    run_script,
    write_file,
)
from testbed.regressions.test_user_files import create_client, stop_after_system_call
from testbed.space import MIB, SERVER_OPTIONS, Space, create_command
from testbed.waiting import wait_until

OTHER_ID = 65533
MEMORY_PROGRAM = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024, file=sys.stderr)
"""


def run_with_prefix(
    space: Space, prefix: str, *arguments: object
) -> subprocess.CompletedProcess[str]:
    command = [*prefix.split(), "tuplelog", *map(str, arguments), "--space", space.name]
    environment = space.cluster.get_environment()
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=True)


@pytest.mark.parametrize(
    "command",
    [
        "tuple export",
        "process export main",
        "process export main --format raw",
        "tuple read data --file",
    ],
)
def test_directory_is_synced_after_the_file_has_its_name(space: Space, command: str) -> None:
    with contextlib.closing(space.open()) as process:
        process.put(("data", b"contents"))
        process.checkpoint({"step": 1}, wait=True)
    path, trace = space.create_directory() / "result", write_file(space, "trace", "")
    prefix = f"strace -f -y -o {trace} -e trace=/^rename,fsync"
    run_with_prefix(space, prefix, *command.split(), path)
    directory = re.escape(str(path.parent))
    pattern = rf'fsync\(\d+<{directory}/.*"{directory}/result".*fsync\(\d+<{directory}>'
    assert re.search(pattern, trace.read_text(), re.DOTALL), trace.read_text()


@pytest.mark.parametrize("may_change_group", [True, False])
def test_replaced_file_is_readable_by_no_other_group(space: Space, may_change_group: bool) -> None:
    with space.open() as process:
        process.put(("data", b"contents"))
    path = space.create_directory() / "input"
    prefix = "" if may_change_group else "setpriv --bounding-set=-chown"
    for mode, narrowed_mode in [(0o640, 0o600), (0o664, 0o644), (0o604, 0o604), (0o755, 0o755)]:
        path.touch()
        os.chown(path, -1, OTHER_ID)
        path.chmod(mode)
        run_with_prefix(space, prefix, "tuple", "read", "data", "--file", path)
        expected = (OTHER_ID, mode) if may_change_group else (os.getegid(), narrowed_mode)
        assert (path.stat().st_gid, path.stat().st_mode & 0o7777) == expected


def test_put_file_refuses_a_file_that_another_user_extends(space: Space) -> None:
    path = write_file(space, "forcing", "first half")
    os.chown(path, OTHER_ID, OTHER_ID)
    # The file stays recent, however late the command starts.
    os.utime(path, (time.time() + 3600,) * 2)
    command = f"setpriv --bounding-set=-lease tuplelog tuple put --space {space.name} --file {path}"
    options = ["-e", "inject=/nanosleep:signal=STOP:when=1"]
    with stop_after_system_call(space, options, [*command.split(), "forcing"]):
        path.write_text("first half, second half")
    assert space.read_all(("forcing", bytes)) == []


def test_history_streams_a_taken_file(space: Space) -> None:
    """A file may exceed the memory, and the log of a killed `tuple take` has its only copy."""
    contents = numpy.random.default_rng(1).bytes(64 * MIB)
    last_fields: dict[str, Any] = {"file": contents, "array": numpy.zeros(17 * MIB, "u1")}
    for name, last_field in last_fields.items():
        with contextlib.closing(space.open(name)) as process:
            process.put(("data", last_field))
            process.take(("data", type(last_field)))
    prefix = f"{sys.executable} {write_file(space, 'measure.py', MEMORY_PROGRAM)}"
    command = ["process", "history", "--contents"]
    text = run_with_prefix(space, prefix, *command, "file")
    rows = json.loads(run_with_prefix(space, "", *command, "file", "--json").stdout)
    expected = [f'2 ("data", hex:{contents.hex()})', [["data", {"hex": contents.hex()}]]]
    # pytest would compare the long strings line by line.
    is_equal = [text.stdout.splitlines()[1], rows[1]["tuples"]] == expected
    assert is_equal
    assert int(text.stderr) < 3 * len(contents)
    rows = json.loads(run_with_prefix(space, "", *command, "array", "--json").stdout)
    assert rows[1]["tuples"][0][1]["shape"] == [17 * MIB]


def test_hot_standby_recreates_no_published_file(cluster: Cluster) -> None:
    """It could be killed between two versions of the file."""
    cluster.start("--servers", "1", "--agents", "2", "--", *SERVER_OPTIONS)
    space, directory = Space(cluster, "standby"), cluster.working_directory
    program = """
    import os, tuplelog
    from pathlib import Path
    Path(f"started-{os.getpid()}").touch()
    with tuplelog.open() as process:
        for version in "12":
            process.create_staging_path("forecast").write_text(version)
            process.publish("forecast")
            if len(list(Path().glob("started-*"))) == 2:
                os._exit(1)
        process.put(("published",))
        process.take(("stop",))
    """
    space.submit_job("--standby=hot", "--env=TUPLELOG_SYNC_OUTPUT=false", *create_command(program))
    space.wait_for_tuples(("published",), 1)
    (directory / "forecast").unlink()
    (original,) = directory.glob("started-*")
    (agent,) = [node for node in cluster.get_nodes("agent") if node.list_worker_pids()]
    with pause_processes([agent.pid, *agent.list_worker_pids()]):
        (standby, *_) = wait_until(lambda: set(directory.glob("started-*")) - {original})
        wait_until(lambda: not is_running(int(standby.name.split("-")[1])))
    with space.open() as process:
        process.put(("stop",))
    space.wait_for_job()
    # A successor has recreated the last version if the pause has outlasted the lease.
    assert not (directory / "forecast").exists() or (directory / "forecast").read_text() == "2"


def test_download_in_exec_has_the_umask_of_its_command(space: Space) -> None:
    script = """
        echo contents > source; tuplelog tuple put --file source data
        for mask in 077 002 027; do
            (umask $mask; tuplelog tuple read --file copy-$mask data; touch own-$mask)
            [ $(stat -c %a copy-$mask) = $(stat -c %a own-$mask) ]
        done
    """
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)


@pytest.mark.parametrize(
    "prefix",
    ["", "while kill -0 $$ 2> /dev/null; do :; done; seq 300000 | gzip > /dev/null;"],
    ids=["at_once", "later"],
)
def test_script_that_leaves_a_command_in_the_background_fails(space: Space, prefix: str) -> None:
    script = f'echo result > history; ({prefix} tuplelog publish history "$home/history") &'
    result = space.run_job(*create_arguments(space, f"--max-failures 1 {IN_SCRATCH}", script))
    assert (
        read_file(space, "history") == "result\n"
        or "wait for that" in result.stdout + result.stderr
    )


@pytest.mark.parametrize(
    "work",
    [
        "until [ $SECONDS -ge 23 ]; do :; done",
        # It sleeps at nearly every scan, as a copy over the network does.
        f"{sys.executable} -c 'import os, time; file = os.open(os.devnull, os.O_WRONLY); "
        "[(os.write(file, bytes(1 << 16)), time.sleep(0.05)) for _ in range(460)]'",
    ],
    ids=["computation", "transfer"],
)
def test_worker_does_not_finish_before_a_busy_background_job(space: Space, work: str) -> None:
    script = f'({work}; echo result > "$home/archive") &'
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)
    assert read_file(space, "archive") == "result\n"


@pytest.mark.parametrize(("stall_seconds", "expected"), [(5, "result\n"), (1000, "")])
def test_worker_waits_for_a_background_upload_unless_its_receiver_has_stopped(
    space: Space, stall_seconds: int, expected: str
) -> None:
    """The receiver stalls for longer than a monitor may sleep."""
    program = f"""if True:
        import socket, time
        listener = socket.create_server(('127.0.0.1', 0))
        sender = socket.create_connection(listener.getsockname())
        sender.send(bytes(1 << 26), socket.MSG_DONTWAIT)
        time.sleep({stall_seconds})
    """
    script = f'({sys.executable} -c "{program}" && echo result > "$home/archive") &'
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)
    assert read_file(space, "archive") == expected


def test_slow_background_upload_is_not_killed(space: Space) -> None:
    """The reader is a thread that sleeps, so the upload takes 40 s."""
    program = """if True:
        import socket, threading, time
        listener, sender = socket.create_server(('127.0.0.1', 0)), socket.socket()
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        sender.connect(listener.getsockname())
        threading.Thread(target=sender.sendall, args=[bytes(1 << 26)], daemon=True).start()
        connection = listener.accept()[0]
        for _ in range(400):
            connection.recv(10_000)
            time.sleep(0.1)
    """
    script = f'({sys.executable} -c "{program}" && echo result > "$home/archive") &'
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)
    assert read_file(space, "archive") == "result\n"


@pytest.mark.parametrize("closing_socket", ["sender", "receiver"])
def test_background_upload_on_a_half_closed_socket_is_not_killed(
    space: Space, closing_socket: str
) -> None:
    """The sender is in FIN_WAIT1 or CLOSE_WAIT for longer than a monitor may sleep."""
    program = f"""if True:
        import socket, time
        listener = socket.create_server(('127.0.0.1', 0))
        sender = socket.create_connection(listener.getsockname())
        receiver = listener.accept()[0]
        sender.send(bytes(1 << 26), socket.MSG_DONTWAIT)
        {closing_socket}.shutdown(socket.SHUT_WR)
        time.sleep(5)
    """
    script = f'({sys.executable} -c "{program}" && echo result > "$home/archive") &'
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)
    assert read_file(space, "archive") == "result\n"


@pytest.mark.parametrize(
    ("prefix", "statement"),
    [("env -i", ""), ("setsid env -i", ""), ("", '$0 = "archive";')],
    ids=["cleared", "other_session", "title"],
)
def test_busy_background_job_without_its_variables_is_not_killed(
    space: Space, prefix: str, statement: str
) -> None:
    work = (
        'open F, ">started"; $end = time + 4; 1 while time < $end; open F, ">", $ARGV[0]; print F 1'
    )
    script = f"""{prefix} perl -e '{statement} {work}' "$home/archive" &
        until [ -e started ]; do sleep 0.05; done"""
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)
    assert read_file(space, "archive") == "1"


def test_exec_does_not_wait_for_a_busy_orphan_of_its_wrapper(space: Space) -> None:
    wrapper = """
        script='touch started; until [ -e spins ]; do sleep 0.05; done'
        tuplelog exec --state-dir RESTART -- sh -c "$script" &
        wait_for_file started
        (sh -c 'touch spins; while :; do :; done' &)
        wait $!
    """
    run_script(space, "--max-failures 1", wrapper)


def create_request_script(reply_delay_seconds: int, wait_statement: str) -> str:
    """Returns a script whose background job writes `archive` after the reply to a small request."""
    program = f"""if True:
        import select, socket, threading
        listener = socket.create_server(('127.0.0.1', 0))
        sender = socket.create_connection(listener.getsockname())
        receiver = listener.accept()[0]
        sender.sendall(b'request'), receiver.recv(100)
        threading.Timer({reply_delay_seconds}, receiver.sendall, [b'reply']).start()
        {wait_statement}
    """
    return f'({sys.executable} -c "{program}" && echo result > "$home/archive") &'


@pytest.mark.parametrize(
    "wait_statement",
    ["sender.recv(100)", "sender.shutdown(socket.SHUT_WR), select.select([sender], [], [])"],
    ids=["recv", "half_closed_select"],
)
def test_background_sender_that_awaits_a_reply_is_not_killed(
    space: Space, wait_statement: str
) -> None:
    """The reply takes longer than a monitor may sleep in total."""
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", create_request_script(25, wait_statement))
    assert read_file(space, "archive") == "result\n"


def test_script_that_leaves_a_tunnel_finishes_within_its_progress_timeout(space: Space) -> None:
    options = f"--max-failures 1 --progress-timeout 30s {IN_SCRATCH}"
    space.submit_job(
        *create_arguments(space, options, create_request_script(1000, "sender.recv(1)"))
    )
    wait_until(lambda: space.get_job_state() != "running", 180)
    assert space.get_job_state() == "finished"


@pytest.mark.parametrize("monitor", ["sleep 1000", "while sleep 0.5; do ps -e > processes; done"])
def test_script_that_leaves_a_monitor_in_the_background_finishes(
    space: Space, monitor: str
) -> None:
    space = Space(space.cluster, "monitor")
    output = run_script(space, f"--max-failures 1 {IN_SCRATCH}", f"{monitor} &")
    assert "killing the idle background processes" in output


def test_snapshot_whose_writeback_has_failed_is_no_checkpoint(space: Space) -> None:
    (state := space.create_directory() / "state").mkdir()
    (state / "ocean").write_bytes(bytes(65 * MIB))
    program = f"process.checkpoint_directory({str(state)!r}); process.finish()"
    options = ["-f", "-o", os.devnull, "-e", "inject=sync_file_range:error=EIO"]
    command = ["strace", *options, *create_client(space, program)]
    assert "Input/output error" in subprocess.run(command, capture_output=True, text=True).stderr
