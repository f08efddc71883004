"""A background upload of a script under `exec`, to a reader that is slower than its sender."""

import sys

from testbed.regressions.scripts import IN_SCRATCH, read_file, run_script
from testbed.space import Space


def test_slow_background_upload_is_not_killed(space: Space, is_control: bool) -> None:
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
    run_script(space, f"--max-failures 1 {IN_SCRATCH}", script + " wait" * is_control)
    assert read_file(space, "archive") == "result\n"
