"""Files whose writers cannot be seen."""

import os
import subprocess

from testbed.space import Space
from testbed.waiting import wait_until

OTHER_ID = 65533


def test_put_file_refuses_an_idle_writer_of_another_user(space: Space, is_control: bool) -> None:
    """Linux shows that writer only to a process with `CAP_LEASE` or `CAP_SYS_PTRACE`."""
    path = space.create_directory() / "forcing"
    prefix = [] if is_control else ["setpriv", "--bounding-set=-lease,-sys_ptrace"]
    command = ["tuplelog", "tuple", "put", "--space", space.name, "--file", str(path), "forcing"]
    with path.open("w") as file:
        os.fchown(file.fileno(), OTHER_ID, OTHER_ID)
        script = ["sh", "-c", "echo first half; read line"]
        writer = subprocess.Popen(script, stdin=subprocess.PIPE, stdout=file, user=OTHER_ID)
    with writer:
        wait_until(path.read_text)
        result = subprocess.run([*prefix, *command], env=space.cluster.get_environment())
    assert result.returncode == 1
