"""A finished worker keeps its last checkpoint, also in a copy, and a reader gets it whole."""

import pytest

import tuplelog
from testbed.space import Space, create_command
from testbed.waiting import wait_until

#: Its last checkpoint has the calls of the first one, and precedes the calls that a replay repeats.
INTEGRATING_PROGRAM = """
import tuplelog
with tuplelog.open() as process:
    if process.restored_checkpoint is None:
        process.checkpoint(b"first", wait=True)
    if process.incarnation > 1:
        process.checkpoint(b"last")
    process.put(("done",))
    process.take(("all done",))
"""

#: Each stream of rank 0 saves a part after the first resume, and finishes. Rank 1 only stops.
TWO_STREAM_PROGRAM = """
import time, tuplelog
from concurrent.futures import ThreadPoolExecutor
streams = [tuplelog.open(stream=index) for index in range(2)]
first = streams[0]
for stream in streams:
    stream.complete_restore()
if first.restored_checkpoint is None or first.rank == 1:
    first.is_suspend_requested()
    print("started", flush=True)
    while not first.is_suspend_requested():
        time.sleep(0.05)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda index: streams[index].suspend(b"part %d" % index), range(2)))
with ThreadPoolExecutor() as pool:
    list(pool.map(tuplelog.Process.finish, streams))
"""


def read_checkpoint(space: Space, name: str, stream: int = 0) -> bytes | None:
    cluster_file = space.cluster.client_file
    with tuplelog.open(cluster_file, space.name, name, stream=stream, read_only=True) as process:
        data = process.restored_checkpoint
        return None if data is None else bytes(data)


def test_finish_keeps_the_checkpoint_that_a_replay_saves_before_its_first_call(
    space: Space,
) -> None:
    space.submit_job(*create_command(INTEGRATING_PROGRAM))
    space.wait_for_tuples(("done",), 1)
    space.cluster.run_checked("process", "restart", "--space", space.name, "worker-0")
    space.cluster.run_checked("tuple", "put", "--space", space.name, "all done")
    space.wait_for_job()
    assert read_checkpoint(space, "worker-0") == b"last"


def test_copies_have_the_checkpoints_of_finished_processes(space: Space) -> None:
    cluster = space.cluster
    with space.open("external") as process:
        process.checkpoint(b"state")
    space.submit_job("-n", "2", "--stream-count", "2", *create_command(TWO_STREAM_PROGRAM))
    space.wait_for_output("started", 2)
    space.control_job("suspend")
    space.control_job("resume")
    space.wait_for_output("started", 3)
    wait_until(lambda: cluster.query_json("space", "inspect", space.name)["finished_count"] == 3)
    space.control_job("suspend")
    space.control_job("branch", "branch")
    assert read_checkpoint(Space(cluster, "branch"), "worker-1", 1) == b"part 1"
    space.control_job("cancel")
    cluster.run_checked("space", "upgrade", space.name, "upgrade")
    cluster.run_checked("space", "delete", space.name)

    branch, upgrade = Space(cluster, "branch"), Space(cluster, "upgrade")
    for copy in (branch, upgrade):
        assert read_checkpoint(copy, "external") == b"state"
        assert [read_checkpoint(copy, "worker-0", index) for index in (0, 1)] == [
            b"part 0",
            b"part 1",
        ]
        with pytest.raises(tuplelog.AlreadyFinishedError):
            copy.open("worker-0")
        cluster.run_checked("process", "finish", "--space", copy.name, "external")
    branch.control_job("cancel")
    branch.control_job("delete")
    cluster.run_checked("process", "finish", "--space", "upgrade", "worker-0")
    space.wait_for_counter("checkpoint_bytes", 0)


#: Both streams save the number of each resume, at the suspension that follows it.
COUNTING_PROGRAM = """
import time, tuplelog
from concurrent.futures import ThreadPoolExecutor
streams = [tuplelog.open(stream=index) for index in range(2)]
count = int(bytes(streams[0].restored_checkpoint or b"0")) + 1
for stream in streams:
    stream.complete_restore()
streams[0].is_suspend_requested()
print("started", flush=True)
while not streams[0].is_suspend_requested():
    time.sleep(0.05)
with ThreadPoolExecutor() as pool:
    list(pool.map(lambda stream: stream.suspend(b"%d" % count), streams))
"""


def test_reader_gets_no_parts_of_different_checkpoints(space: Space) -> None:
    path = space.cluster.directory / "part"
    export = [
        "process",
        "export",
        "--space",
        space.name,
        "worker-0",
        str(path),
        "--format=raw",
        "--stream=1",
    ]
    space.submit_job("--stream-count", "2", *create_command(COUNTING_PROGRAM))
    space.wait_for_output("started", 1)
    space.control_job("suspend")
    space.control_job("resume")
    space.wait_for_output("started", 2)
    for option in ("--stream=0", "--stream=1"):
        assert "suspend its job" in space.cluster.run(*export[:-1], option).stderr
    with pytest.raises(tuplelog.Error, match="read stream 0 first"):
        read_checkpoint(space, "worker-0", 1)
    assert [read_checkpoint(space, "worker-0", index) for index in (0, 1, 0)] == [b"1"] * 3

    space.control_job("suspend")

    with pytest.raises(tuplelog.Error, match="another checkpoint"):
        read_checkpoint(space, "worker-0", 1)
    assert [read_checkpoint(space, "worker-0", index) for index in (0, 1)] == [b"2"] * 2
    space.cluster.run_checked(*export)
    assert path.read_bytes() == b"2"
