"""Write errors of a file system without a local disk. A FUSE mount stands in for a network one."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from testbed.cluster import Cluster
from testbed.network import run_shell
from testbed.regressions.test_durable_output import run_client
from testbed.space import Space, create_command
from testbed.waiting import wait_until

# The opcodes and the structures are those of <linux/fuse.h>.
LOOKUP, FORGET, GETATTR, SETATTR, OPEN, READ, WRITE, INIT, OPENDIR = 1, 2, 3, 4, 14, 15, 16, 26, 27
ROOT_ID, FILE_ID = 1, 2
WRITEBACK_CACHE = 1 << 16


def encode_attributes(node_id: int) -> bytes:
    mode = (stat.S_IFDIR if node_id == ROOT_ID else stat.S_IFREG) | 0o777
    return struct.pack("6Q10I", node_id, *[0] * 8, mode, 1, *[0] * 5)


def serve_requests(descriptor: int) -> None:
    """Every name is one empty file, whose writeback fails. It returns at the unmount."""
    with contextlib.suppress(OSError):
        while True:
            _, opcode, request_id, node_id = struct.unpack_from(
                "2I2Q", os.read(descriptor, 1 << 17)
            )
            attributes = bytes(16) + encode_attributes(node_id)
            reply = {
                INIT: struct.pack("4I2HI40x", 7, 31, 0, WRITEBACK_CACHE, 0, 0, 4096),
                LOOKUP: struct.pack("Q32x", FILE_ID) + encode_attributes(FILE_ID),
                GETATTR: attributes,
                SETATTR: attributes,
                OPEN: bytes(16),
                OPENDIR: bytes(16),
                READ: b"",
            }.get(opcode)
            error = 0 if reply is not None else errno.EIO if opcode == WRITE else errno.ENOSYS
            header = struct.pack("IiQ", 16 + len(reply or b""), -error, request_id)
            if opcode != FORGET:
                os.write(descriptor, header + (reply or b""))


@contextlib.contextmanager
def mount_failing_file_system(path: Path) -> Iterator[None]:
    try:
        descriptor = os.open("/dev/fuse", os.O_RDWR)
    except OSError as error:
        pytest.skip(f"cannot open /dev/fuse: {error}")
    with open(descriptor, "rb", buffering=0):
        options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % descriptor
        if ctypes.CDLL(None).mount(b"server:/output", bytes(path), b"fuse", 0, options) != 0:
            pytest.skip("cannot mount a FUSE file system")
        (thread := threading.Thread(target=serve_requests, args=[descriptor])).start()
        try:
            yield
        finally:
            run_shell(f"umount --force --lazy --no-canonicalize {path}")
            thread.join()


def run_writer(space: Space, scope: str | None, statement: str) -> subprocess.CompletedProcess[str]:
    """Writes to a failing mount, and runs `statement`. A `scope` of `None` declares that mount."""
    program = f"""
    import os, sys, tuplelog
    os.environ["TUPLELOG_SYNC_OUTPUT"] = sys.argv[2]
    process = tuplelog.open()
    os.write(descriptor := os.open(sys.argv[1] + "/history", os.O_WRONLY), b"day 1")
    print("written", flush=True)
    {statement}
    """
    with mount_failing_file_system(path := space.create_directory()):
        result = run_client(space, *create_command(program, path, scope or path)[1:])
    if result.stdout != "written\n":
        raise RuntimeError(f"the write itself has failed: {result}")
    return result


@pytest.mark.parametrize(
    "statement",
    ['process.checkpoint(b"1", wait=True)', "process.finish()"],
    ids=["checkpoint", "finish"],
)
def test_checkpoint_fails_after_a_write_error_of_an_undeclared_mount(
    space: Space, statement: str
) -> None:
    assert "Input/output error" in run_writer(space, "true", statement).stderr


@pytest.mark.parametrize("scope", ["false", "/dev/shm"], ids=["none", "other"])
def test_write_error_outside_the_declared_scope_does_not_count(space: Space, scope: str) -> None:
    result = run_writer(space, scope, 'process.checkpoint(b"1", wait=True); process.finish()')
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("has_write", [False, True])
def test_peer_checkpoint_counts_unless_a_write_to_an_undeclared_mount_has_failed(
    cluster: Cluster, has_write: bool
) -> None:
    """The agent syncs for such a checkpoint. The check must keep the POSIX lock of the program."""
    program = """
    import fcntl, os, sys, time, tuplelog
    with tuplelog.open() as process:
        if process.incarnation > 1:
            print(process.restored_checkpoint, file=open("restores", "a"), flush=True)
            time.sleep(600)
        descriptor = os.open(sys.argv[1] + "/history", os.O_WRONLY)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        print(f"/proc/{os.getpid()}/fdinfo/{descriptor}", file=open("paths", "a"), flush=True)
        sys.argv[2] == "True" and os.write(descriptor, b"day 1")
        process.put(("day", 1))
        process.checkpoint(b"1")
        process.take(("end",))
    """
    cluster.start("--agents", "3")
    space = Space(cluster, "peer")

    def is_held() -> bool:
        return bool(cluster.inspect_process("worker-0")["held_checkpoint_sequence"] == 1)

    with mount_failing_file_system(path := space.create_directory()):
        space.submit_job("--replay-budget", "1h", *create_command(program, path, has_write))
        [information_path] = wait_until(lambda: space.read_lines("paths"))
        wait_until(lambda: space.read_lines("restores") or is_held())
        assert space.read_lines("restores") == ["None"] * has_write
        assert has_write or "POSIX" in Path(information_path).read_text()
