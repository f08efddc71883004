"""Readers that combine what belongs to different times."""

import subprocess
import sys

from testbed.regressions.test_last_checkpoints import COUNTING_PROGRAM
from testbed.space import Space, create_command

READER = """
import sys, tuplelog
space, stream = sys.argv[1], int(sys.argv[2])
with tuplelog.open(space=space, name="worker-0", stream=stream, read_only=True) as process:
    print(bytes(process.restored_checkpoint))
"""


def test_separate_readers_get_parts_of_one_checkpoint(space: Space, is_control: bool) -> None:
    def read_part(stream_index: int) -> str:
        """Returns an empty string if the open is refused."""
        command = [sys.executable, "-c", READER, space.name, str(stream_index)]
        environment = space.cluster.get_environment()
        return subprocess.run(
            command, env=environment, capture_output=True, text=True, check=False
        ).stdout

    space.submit_job("--stream-count", "2", *create_command(COUNTING_PROGRAM))
    space.wait_for_output("started", 1)
    space.control_job("suspend")
    if not is_control:
        space.control_job("resume")
        space.wait_for_output("started", 2)
    parts = {read_part(0)}
    space.control_job("suspend")
    parts.add(read_part(1))
    assert len(parts - {""}) == 1
