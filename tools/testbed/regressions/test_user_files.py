"""A file of the user is read in one complete version, and replaced only by a newer one."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

import tuplelog
from testbed.cluster import Cluster
from testbed.processes import send_signal
from testbed.regressions.scripts import IN_SCRATCH, read_file, run_script, write_file
from testbed.space import MIB, SERVER_OPTIONS, Space
from testbed.waiting import POLL_INTERVAL_SECONDS, wait_until

MAX_CONFIRMATION_AGE_SECONDS = 0.05
#: Like a network file system over its quota, it keeps 4 KiB of one staged file, and fails the
#: first `close` or `fsync` of a descriptor that has written it.
QUOTA_LIBRARY = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int flush_file(int number, int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_lost = readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("QUOTA_PATH"))
        && (fcntl(descriptor, F_GETFL) & O_ACCMODE) && !unlink(getenv("QUOTA_FLAG"))
        && !ftruncate(descriptor, 4096);
    int result = syscall(number, descriptor);
    return is_lost ? errno = EDQUOT, -1 : result;
}
int close(int descriptor) { return flush_file(SYS_close, descriptor); }
int fsync(int descriptor) { return flush_file(SYS_fsync, descriptor); }
"""


@pytest.fixture
def other_file_system() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def create_quota_variables(space: Space, pattern: str) -> dict[str, str]:
    """Returns the variables under which the next file with `pattern` in its path loses data."""
    source = write_file(space, "quota.c", QUOTA_LIBRARY)
    library, flag = source.with_suffix(".so"), write_file(space, "over-quota", "")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library), "QUOTA_PATH": pattern, "QUOTA_FLAG": str(flag)}


def create_client(space: Space, program: str) -> list[str]:
    """Returns the command of a Python program whose handle `process` has the name "main"."""
    arguments = f"{str(space.cluster.client_file)!r}, {space.name!r}, 'main'"
    prologue = f"import os, tuplelog\nprocess = tuplelog.open({arguments})\n"
    return [sys.executable, "-B", "-c", prologue + program]


@contextlib.contextmanager
def stop_after_system_call(space: Space, options: list[str], command: list[str]) -> Iterator[None]:
    """Stops `command` with the SIGSTOP that `options` inject, and lets it end after the block."""
    trace = write_file(space, "trace", "")
    arguments = ["strace", "-f", "-o", str(trace), *options, *command]
    job = subprocess.Popen(arguments, cwd=trace.parent, env=space.cluster.get_environment())
    wait_until(lambda: "stopped by SIGSTOP" in trace.read_text())
    pids = [child.pid for child in psutil.Process(job.pid).children()]
    yield
    # strace counts the calls of each thread, so it may stop the command again.
    while job.poll() is None:
        send_signal(pids, signal.SIGCONT)
        time.sleep(POLL_INTERVAL_SECONDS)


def publish_text(process: tuplelog.Process, path: Path, text: str) -> None:
    process.create_staging_path(path).write_text(text)
    process.publish(path)


@pytest.mark.parametrize("has_lease", [True, False])
@pytest.mark.parametrize("length", [2 * MIB, 6 * MIB])
def test_put_file_stores_no_part_of_a_file_that_is_rewritten(
    space: Space, length: int, has_lease: bool
) -> None:
    """The writer comes after each query of the status. A lease blocks it, and is broken."""
    for count in range(1, 4):
        path = write_file(space, "forcing", "o" * length)
        options = ["-P", str(path), "-e", f"inject=statx:signal=STOP:when={count}"]
        options += [] if has_lease else ["-e", "inject=fcntl:error=EINVAL"]
        command = f"tuplelog tuple put --space {space.name} --file {path} forcing".split()
        with (
            contextlib.ExitStack() as writers,
            stop_after_system_call(space, options, command),
            contextlib.suppress(BlockingIOError),
        ):
            writers.callback(os.close, os.open(path, os.O_WRONLY | os.O_TRUNC | os.O_NONBLOCK))

    assert {len(row[1]) for row in space.read_all(("forcing", bytes))} <= {length}


def test_download_follows_every_link_or_refuses_it_before_the_take(space: Space) -> None:
    directory = space.create_directory()
    (directory / "state").mkdir()
    os.mkfifo(directory / "fifo")
    reader, writer = os.pipe()
    log = write_file(space, "log", "earlier lines")
    with space.open() as process, log.open("a") as log_file:
        for index, (target, is_accepted) in enumerate(
            [
                ("state/missing", True),
                ("state/missing", True),
                ("link-0", True),
                (f"{directory}/state/absolute", True),
                ("absent/missing", False),
                ("state", False),
                ("fifo", False),
                ("link-7", False),
                (f"/proc/self/fd/{writer}", False),
                (f"/proc/self/fd/{log_file.fileno()}", False),
                ("/proc/self/fd/999", False),
            ]
        ):
            (link := directory / f"link-{index}").symlink_to(target)
            process.put(("data", index, b"%d" % index))
            refusal = pytest.raises(ValueError, match="cannot write the file")
            with contextlib.nullcontext() if is_accepted else refusal:
                process.take_file(("data", index), link)
            assert link.is_symlink(), target
            assert (process.try_take(("data", index, bytes)) is None) == is_accepted, target
            assert not is_accepted or link.read_bytes() == b"%d" % index
    assert log.read_text() == "earlier lines"
    os.close(reader)
    os.close(writer)


@pytest.mark.parametrize("name", ["fifo", "descriptor"])
def test_publish_replaces_no_special_file(space: Space, name: str) -> None:
    directory = space.create_directory()
    os.mkfifo(directory / "fifo")
    (directory / "descriptor").symlink_to("/proc/self/fd/1")
    with contextlib.closing(space.open()) as process, pytest.raises(tuplelog.Error):
        process.create_staging_path(directory / name)


def test_command_in_exec_names_its_own_files(space: Space) -> None:
    script = """
        echo own > forecast; echo gone > deleted; exec 3< deleted; rm deleted
        tuplelog tuple put --file /dev/stdin forecast 1 < forecast
        expect_refusal tuplelog tuple put --file /dev/fd/3 forecast 2
        echo piped | expect_refusal tuplelog tuple put --file /dev/stdin forecast 3
        ln -s /proc/self/fd/4 descriptor
        expect_refusal tuplelog tuple take --file descriptor forecast 1 4> output
        mkdir work volume; cd work
        tuplelog tuple read --file /proc/self/cwd/copy forecast 1
        tuplelog publish /proc/self/cwd/copy "$home/copy"
        echo outer > input; echo inner > ../volume/input
        in_container() { unshare --mount sh -c 'mount --bind ../volume "$PWD"; "$@"' sh "$@"; }
        expect_refusal in_container tuplelog tuple put --file "$PWD/input" forecast 4
        expect_refusal in_container tuplelog tuple take --file "$PWD/taken" forecast 1
        in_container tuplelog tuple put --file ../volume/input forecast 5
    """
    write_file(space, "ocean.in", "input of the job\n")
    run_script(space, f"--input ocean.in --max-failures 1 {IN_SCRATCH}", script)
    expected = [("forecast", 1, b"own\n"), ("forecast", 5, b"inner\n")]
    assert space.read_all(("forecast", int, bytes)) == expected
    assert read_file(space, "copy") == "own\n"


def test_publish_command_refuses_an_open_source_and_keeps_it(
    space: Space, other_file_system: Path
) -> None:
    script = f"""
        for directory in {other_file_system} "$home"; do
            exec 3> history; echo 1 >&3; chmod 640 history
            expect_refusal tuplelog publish history "$directory/history"
            echo 2 >&3; exec 3>&-
            tuplelog publish history "$directory/history"
            [ ! -e history ]
        done
    """
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script)
    for directory in (other_file_system, space.cluster.working_directory):
        path = directory / "history"
        assert (path.read_text(), path.stat().st_mode & 0o777) == ("1\n2\n", 0o640)


def test_publish_command_reports_a_lost_write_of_its_copy(
    space: Space, other_file_system: Path
) -> None:
    variables = create_quota_variables(space, str(other_file_system))
    options = " ".join(f"--env {name}={value}" for name, value in variables.items())
    script = f"head -c {MIB} /dev/zero > out; tuplelog publish out {other_file_system}/out"
    assert "quota" in run_script(space, f"{options} {IN_SCRATCH}", script)
    assert (other_file_system / "out").stat().st_size == MIB


def test_restore_file_reports_a_lost_write(space: Space) -> None:
    with contextlib.closing(space.open()) as process:
        process.checkpoint(bytes(MIB), wait=True)
    directory = space.create_directory()
    environment = os.environ | create_quota_variables(space, f"{directory}/.tmp")
    command = create_client(space, f"process.restore_file({str(directory / 'restart')!r})")
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert "quota" in result.stderr
    assert not (directory / "restart").exists()


def test_replay_replaces_only_its_own_earlier_copies(space: Space) -> None:
    """Compares the file with a model, while replays, other writers and an archiver alternate."""
    directory, call_count = space.create_directory(), 5
    with space.open("other") as other:
        for seed in range(20):
            generator, path = random.Random(seed), directory / f"forecast-{seed}"
            with contextlib.closing(space.open(f"worker-{seed}")) as original:
                for index in range(call_count):
                    publish_text(original, path, f"call {index}")
            path.unlink()
            for _ in range(3):
                with contextlib.closing(space.open(f"worker-{seed}")) as replay:
                    for index in range(generator.randrange(call_count) + 1):
                        match generator.randrange(8):
                            case 0:
                                publish_text(other, path, "other worker")
                            case 1:
                                write_file(space, "new", "other program").replace(path)
                            case 2:
                                path.write_text("rewritten in place")
                            case 3:
                                path.unlink(missing_ok=True)
                        before = path.read_text() if path.exists() else None
                        publish_text(replay, path, text := f"call {index}")
                        after = path.read_text() if path.exists() else None
                        if before is None:
                            # A later call, whose copy was moved away, recreates it.
                            assert after == text or index < call_count - 1, seed
                        else:
                            is_copy = before.startswith("call")
                            assert after == (max(before, text) if is_copy else before), seed


@pytest.mark.parametrize(
    ("system_calls", "count"), [("/^mkdir", 2), ("/^mkdir", 5), ("fsync", 4), ("renameat2", 1)]
)
def test_paused_replay_leaves_no_older_version(space: Space, system_calls: str, count: int) -> None:
    """A replay is stopped after a step of its first copy, while its successor makes that too."""
    path = space.create_directory() / "latest"
    with contextlib.closing(space.open()) as original:
        for text in "123":
            publish_text(original, path, text)
    path.unlink()
    program = f"process.create_staging_path({str(path)!r}).write_text('1')\n"
    program += f"process.publish({str(path)!r})"
    options = ["-e", f"inject={system_calls}:signal=STOP:when={count}"]
    with contextlib.ExitStack() as stack:
        with stop_after_system_call(space, options, create_client(space, program)):
            successor = stack.enter_context(space.open())
            publish_text(successor, path, "1")
        for text in "23":
            publish_text(successor, path, text)
    assert path.read_text() == "3"


def test_replay_recreates_a_file_without_hard_links_between_directories(space: Space) -> None:
    path = space.create_directory() / "latest"
    with contextlib.closing(space.open()) as original:
        publish_text(original, path, "1")
    path.unlink()
    program = f"process.create_staging_path({str(path)!r}).write_text('1')\n"
    program += f"process.publish({str(path)!r}); process.finish()"
    options = ["-e", "inject=renameat2:error=EINVAL", "-e", "inject=linkat:error=EPERM:when=1"]
    subprocess.run(
        ["strace", "-f", "-o", os.devnull, *options, *create_client(space, program)], check=True
    )
    assert {entry.name: entry.read_text() for entry in path.parent.iterdir()} == {"latest": "1"}


@pytest.mark.parametrize("ending", ["process finish main --force", "space delete ocean --force"])
@pytest.mark.parametrize("call", ["take_file", "publish"])
def test_finished_process_replaces_no_newer_file(space: Space, call: str, ending: str) -> None:
    """It is stopped after its logged call, and has no successor."""
    space = Space(space.cluster, "ocean")
    path = space.create_directory() / "input"
    with space.open("producer") as producer:
        producer.put(("input", b"old"))
    if call == "take_file":
        program = f"process.take_file(('input',), {str(path)!r})"
        options = ["-e", "inject=sync_file_range:signal=STOP:when=1"]
    else:
        program = f"process.create_staging_path({str(path)!r}).write_text('old')\n"
        program += f"process.publish({str(path)!r})"
        # The fourth thread is that of the rename. glibc then starts it with `clone`.
        options = ["-e", "inject=clone3:error=ENOSYS:signal=STOP:when=4"]
    with stop_after_system_call(space, options, create_client(space, program)):
        space.cluster.run_checked(*ending.split())
        path.write_text("new")
        time.sleep(MAX_CONFIRMATION_AGE_SECONDS)
    assert path.read_text() == "new"


@pytest.mark.parametrize(
    "call",
    [
        "process.create_staging_path('result').write_text('1'); process.publish('result')",
        "process.put(('input', b'1')); process.take_file(('input',), 'input')",
        "process.restore_directory('RESTART')",
    ],
    ids=["publish", "take_file", "restore_directory"],
)
def test_slow_file_system_does_not_count_toward_the_progress_timeout(
    space: Space, call: str
) -> None:
    """Only the first `fsync` of each thread is slow."""
    tracer = f"strace -f --seccomp-bpf -o {os.devnull} -e trace=fsync"
    tracer += " -e inject=fsync:delay_enter=9s:when=1"
    program = f"import tuplelog; process = tuplelog.open(); {call}; process.finish()"
    options = "--progress-timeout 6s --max-failures 1 --env TUPLELOG_SYNC_OUTPUT=false --"
    result = space.run_job(*options.split(), *tracer.split(), sys.executable, "-c", program)
    assert result.returncode == 0, result


def test_launch_command_delivers_all_its_input_or_fails(cluster: Cluster) -> None:
    cluster.start("--servers", "1", "--agents", "2", "--", *SERVER_OPTIONS)
    space = Space(cluster, "gang")
    program = """
import os, subprocess, sys, time
reader, writer = os.pipe()
os.set_blocking(reader, False)
command = [os.environ["TUPLELOG_LAUNCH"], sys.argv[1], "tee input.nml"]
with subprocess.Popen(command, stdin=reader, stdout=subprocess.PIPE) as launch:
    for index in range(100):
        os.write(writer, b"%d\\n" % index)
        assert launch.stdout.readline() == b"%d\\n" % index
    os.close(writer)
sys.exit(launch.returncode)
"""
    write_file(space, "generate.py", program)
    script = f"""
        host=$(tail -1 "$TUPLELOG_HOST_FILE")
        {sys.executable} generate.py "$host"
        if "$TUPLELOG_LAUNCH" "$host" cat < /; then exit 1; fi
    """
    output = run_script(space, "--machine-count 2 --stream-count 0 --max-failures 1", script)
    assert "cannot read the standard input" in output
