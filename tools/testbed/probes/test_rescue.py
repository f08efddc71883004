"""Changed programs: the barrier after `job resume`, `job update`, and accepted divergences."""

import json
import time
from collections.abc import Callable

import tuplelog
from testbed.processes import kill_processes
from testbed.space import Space, create_command

#: The logs of all ranks but 0 are empty when the job is suspended, and each has another way to
#: commit its version. Rank 0 has logged its version, and the new one is slow to repeat that call.
CHANGED_PROGRAM = """
import os, sys, time, tuplelog
version, gate, delay, *actions = sys.argv[1:]
process = tuplelog.open()
rank = process.rank
assert process.restored_checkpoint in (None, b"old"), process.restored_checkpoint
if rank == 0:
    process.put(("ready", rank))
    time.sleep(float(delay))
    process.put(("version", rank, version))
elif process.restored_checkpoint is None:
    process.put(("ready", rank))
    process.checkpoint(b"old", wait=True)
print("waiting", flush=True)
while not os.path.exists(gate):
    time.sleep(0.1)
if rank > 0:
    exec(actions[rank - 1])
process.put(("done", rank, version))
process.finish()
"""
ACTIONS = (
    "pass",
    "assert process.record(version) == version",
    "process.checkpoint(version.encode(), wait=True)",
    "process.checkpoint(version.encode())",
    "version == 'new' and process.suspend(b'new')",
    "version == 'new' and (process.finish(), sys.exit())",
    "process.spawn('spawned', [sys.executable, '-c', f'print({version!r}, 1)'], 0)",
    "process.start_exchange([('edge', rank, version)], [('edge', rank, str)]); "
    "process.wait_exchange()",
    "process.try_take((version,))",
)
LEASE_SECONDS = 10

#: Only the second stream of rank 0 has a log.
TWO_STREAM_PROGRAM = """
import os, sys, time, tuplelog
version, gate = sys.argv[1:]
with tuplelog.open(stream=0) as process, tuplelog.open(stream=1) as second:
    process.complete_restore()
    second.complete_restore()
    if process.rank == 0:
        time.sleep(1)
        second.put(("second", version))
    print("waiting", flush=True)
    while not os.path.exists(gate):
        time.sleep(0.1)
    process.put(("first", version))
    process.barrier()
"""
#: Every log is empty.
RAISING_PROGRAM = """
import os, sys, time, tuplelog
version, gate = sys.argv[1:]
with tuplelog.open() as process:
    if process.restored_checkpoint is None:
        process.checkpoint(version.encode(), wait=True)
    elif process.rank == 0:
        time.sleep(1)
        assert process.restored_checkpoint == version.encode()
    print("waiting", flush=True)
    while not os.path.exists(gate):
        time.sleep(0.1)
    process.put(("first", version))
    process.barrier()
"""
DRIFTING_PROGRAM = """
import os, sys, time, numpy, tuplelog
number, count, gate = float(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
with tuplelog.open() as process:
    for step in range(8):
        process.put(("float", step, number))
        process.put(("key", number + step, step))
        process.put_many([("array", step, numpy.full(size, number)) for size in (2, 20_000)])
        process.put(("bytes", step, bytes([int(number)]) * 50_000))
        _, _, first = process.read(("float", step, float))
        total = process.allreduce(number)
    process.put(("count", count))
    print("waiting", flush=True)
    while not os.path.exists(gate):
        time.sleep(0.1)
    process.put(("end", number, first, total))
"""


def try_changed_program(space: Space, inject_fault: Callable[[], object], *options: str) -> None:
    gate, count = space.create_directory() / "gate", len(ACTIONS) + 1
    old_command = create_command(CHANGED_PROGRAM, "old", gate, 0, *ACTIONS)
    space.submit_job("-n", str(count), "--max-failures", "2", *options, *old_command)
    space.wait_for_output("waiting", count)
    space.control_job("suspend", "--timeout", "0s")
    gate.touch()
    delay = LEASE_SECONDS + 3
    space.control_job("update", *create_command(CHANGED_PROGRAM, "new", gate, delay, *ACTIONS))
    space.control_job("resume")
    time.sleep(4)
    replay_barriers = space.cluster.get_status()["replay_barriers"]
    inject_fault()
    assert "DivergenceError" in space.wait_for_job(1)
    assert space.read_all((str, int, "new")) == []
    space.control_job("update", *old_command)
    space.control_job("resume")
    assert "new 1" not in space.wait_for_job()
    assert space.read_all(("done", int, str)) == [("done", rank, "old") for rank in range(count)]
    assert "worker-0" in json.dumps(replay_barriers), replay_barriers


def test_changed_program(space: Space) -> None:
    """A changed program that diverges changes nothing (R26)."""
    try_changed_program(space, lambda: None)


def test_changed_program_with_faults(space: Space) -> None:
    def inject_faults() -> None:
        for name in ("worker-0", "worker-1", "worker-4"):
            space.cluster.run_checked("process", "restart", "--space", space.name, name)
        nodes = [*space.cluster.get_nodes("server"), *space.cluster.get_nodes("agent")]
        kill_processes(node.pid for node in nodes)
        space.cluster.start()
        space.control_job("suspend", "--timeout", "1s")
        space.control_job("resume")

    try_changed_program(space, inject_faults, "--standby")


def revert_change(space: Space, program: str, *options: str) -> None:
    gate = space.create_directory() / "gate"
    space.submit_job("-n", "2", *options, *create_command(program, "old", gate))
    space.wait_for_output("waiting", 2)
    space.control_job("suspend", "--timeout", "0s")
    gate.touch()
    for version, expected_status in (("new", 1), ("old", 0)):
        space.control_job("update", *create_command(program, version, gate))
        space.control_job("resume")
        space.wait_for_job(expected_status)
        assert (tuples := space.read_all((str, "new"))) == [], f"the failed version put {tuples}"


def test_changed_second_stream(space: Space) -> None:
    revert_change(space, TWO_STREAM_PROGRAM, "--stream-count=2")


def test_change_that_fails_before_a_call(space: Space) -> None:
    revert_change(space, RAISING_PROGRAM)


def test_job_update(space: Space) -> None:
    """job update changes a stopped job, durably."""
    program = "import os, sys; print(os.getcwd(), os.environ['A'], os.environ['B']); sys.exit(1)"
    directory = space.create_directory()
    options = ["--max-failures", "1", "--env", "A=first", "--env", "B=kept"]
    space.submit_job(*options, "--", "sleep", "1000")
    assert space.cluster.run("job", "update", space.name, "--env", "B=refused").returncode == 1
    space.control_job("suspend", "--timeout", "0s")
    options = ["--env", "A=second", "--working-dir", str(directory)]
    space.control_job("update", *options, *create_command(program))
    kill_processes(node.pid for node in space.cluster.get_nodes("server"))
    space.cluster.start()
    space.control_job("resume")
    assert space.wait_for_job(1) == f"[worker-0] {directory} second kept\n"


def test_accepted_divergence(space: Space) -> None:
    """An accepted divergence leaves the first tuples."""
    gate = space.create_directory() / "gate"
    space.submit_job("--max-failures", "1", *create_command(DRIFTING_PROGRAM, 1.5, 7, gate))
    space.wait_for_output("waiting", 1)
    space.control_job("suspend", "--timeout", "0s")
    gate.touch()
    for count, options in ((7, []), (8, ["--accept-divergence"])):
        space.control_job("update", *create_command(DRIFTING_PROGRAM, 2.25, count, gate))
        space.control_job("resume", *options)
        assert "DivergenceError" in space.wait_for_job(1)
    space.control_job("update", *create_command(DRIFTING_PROGRAM, 2.25, 7, gate))
    space.control_job("resume", "--accept-divergence")
    space.wait_for_job()
    steps = range(8)
    assert space.read_all(("float", int, float)) == [("float", step, 1.5) for step in steps]
    assert space.read_all(("key", float, int)) == [("key", 1.5 + step, step) for step in steps]
    assert space.read_all(("bytes", int, bytes)) == [("bytes", s, b"\1" * 50_000) for s in steps]
    with space.open() as process:
        arrays = process.read_all(("array", int, tuplelog.ANY))
    assert [set(array) for _, _, array in arrays] == [{1.5}] * 16
    assert space.read_all(("count", int)) == [("count", 7)]
    [(_, number, first, _)] = space.read_all(("end", float, float, float))
    assert (number, first) == (2.25, 1.5)
    assert "accept" in json.dumps(space.get_events()).lower()
