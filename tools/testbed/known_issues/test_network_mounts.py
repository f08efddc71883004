"""Write errors of a file system without a local disk. A FUSE mount stands in for a network one."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from testbed.network import run_shell
from testbed.regressions.test_durable_output import run_client
from testbed.space import Space, create_command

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


def test_checkpoint_fails_after_a_write_error_of_an_undeclared_mount(
    space: Space, is_control: bool
) -> None:
    """The control declares the mount."""
    program = """
    import os, sys, tuplelog
    os.environ["TUPLELOG_SYNC_OUTPUT"] = sys.argv[2]
    process = tuplelog.open()
    os.write(os.open(sys.argv[1] + "/history", os.O_WRONLY), b"day 1")
    print("written", flush=True)
    process.checkpoint(b"1", wait=True)
    """
    with mount_failing_file_system(path := space.create_directory()):
        command = create_command(program, path, path if is_control else "true")
        result = run_client(space, *command[1:])
    if result.stdout != "written\n":
        raise RuntimeError(f"the write itself has failed: {result}")
    assert "Input/output error" in result.stderr
