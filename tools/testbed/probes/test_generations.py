"""Cooperative stops, `job branch` and `job events`."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from testbed.processes import kill_processes
from testbed.space import Space, create_command
from testbed.waiting import wait_until

#: Tuples are in flight at every stop: each rank lags three steps behind the queue that it fills.
#: `constants` records each change.
MODEL = """
import json, os, sys, time, numpy, tuplelog
constant, is_last = int(sys.argv[1]), sys.argv[2] == "last"
process = tuplelog.open()
rank, size = process.rank, process.size
group = tuplelog.Group("model", range(size))
state = process.restore_variables() or {"step": 0, "value": rank, "constants": "{}"}
step, value, constants = state["step"], state["value"], json.loads(state["constants"])
def get_state():
    return {"step": step, "value": value, "constants": json.dumps(constants)}
while not (is_last and list(constants.values())[-1:] == [constant] and step % 10 == 0):
    if process.allreduce(int(process.is_suspend_requested()), "max"):
        process.suspend(get_state())
    if list(constants.values())[-1:] != [constant]:
        constants[str(step)] = constant
    process.put(("queue", (rank + 1) % size, step, numpy.full(9000 if step % 2 else 1, value)))
    if step >= 3:
        _, _, sent_step, values = process.take(("queue", rank, int, numpy.ndarray))
        assert sent_step == step - 3, (sent_step, step)
        value += int(values[-1])
    assert process.broadcast(step + rank, 0, group) == step
    value = (value * constant + 1) % 1_000_003
    step += 1
    if step % 7 == 0:
        process.put(("progress", constant, rank, step))
        process.checkpoint(get_state())
    time.sleep(0.02)
process.put(("result", rank, step, value, json.dumps(constants)))
process.finish()
"""
RANK_COUNT = 3
NAMES = [f"worker-{rank}" for rank in range(RANK_COUNT)]


def verify_results(space: Space, expected_constants: list[int]) -> None:
    """Computes the model without the cluster, with the steps at which rank 0 changed constants."""
    space.wait_for_job()
    results = space.read_all(("result", int, int, int, str))
    _, _, step_count, _, text = results[0]
    constants = json.loads(text)
    assert list(constants.values()) == expected_constants, constants
    states, constant = [list(range(RANK_COUNT))], 0
    for step in range(step_count):
        constant = constants.get(str(step), constant)
        received = states[step - 3] if step >= 3 else [0] * RANK_COUNT
        sums = [value + received[rank - 1] for rank, value in enumerate(states[step])]
        states.append([(value * constant + 1) % 1_000_003 for value in sums])
    expected = [("result", rank, step_count, value, text) for rank, value in enumerate(states[-1])]
    assert results == expected


def continue_with(space: Space, constant: int, mode: str = "next") -> None:
    space.control_job("update", *create_command(MODEL, constant, mode))
    space.control_job("resume")


def wait_for_progress(space: Space, constant: int) -> None:
    space.wait_for_tuples(("progress", constant, int, int), RANK_COUNT)


def test_cooperative_stops(space: Space) -> None:
    """Workers and servers are killed during the suspensions."""
    cluster, generator, constants = space.cluster, random.Random(0), [2, 3, 4, 5, 6, 7]
    space.submit_job("-n", str(RANK_COUNT), *create_command(MODEL, constants[0], "next"))
    for old, new in pairwise(constants):
        wait_for_progress(space, old)
        with ThreadPoolExecutor() as executor:
            suspension = executor.submit(space.control_job, "suspend")
            time.sleep(generator.uniform(0, 1.5))
            if old % 2:
                kill_processes([generator.choice(cluster.get_nodes("server")).pid])
                cluster.start()
            elif old > constants[0]:
                cluster.run("process", "restart", "--space", space.name, generator.choice(NAMES))
            suspension.result()
        continue_with(space, new, "last" if new == constants[-1] else "next")
    verify_results(space, constants)


def test_branches(space: Space) -> None:
    """A branch continues exactly, and outlives its original."""
    cluster = space.cluster
    generation, first, second = (Space(cluster, name) for name in ("kept", "first", "second"))
    space.submit_job("-n", str(RANK_COUNT), *create_command(MODEL, 2, "next"))
    wait_for_progress(space, 2)
    assert cluster.run("job", "branch", space.name, "running").returncode == 1
    space.control_job("suspend")
    space.control_job("branch", generation.name)
    continue_with(space, 3, "last")
    verify_results(space, [2, 3])
    cluster.run_checked("space", "delete", space.name)
    kill_processes(node.pid for node in cluster.get_nodes("server"))
    cluster.start()
    for branch, constant in ((first, 4), (second, 5)):
        generation.control_job("branch", branch.name)
        continue_with(branch, constant, "last")
    verify_results(first, [2, 4])
    verify_results(second, [2, 5])


def test_streams_of_a_branch(space: Space) -> None:
    program = """
import threading, time, tuplelog
process, second = tuplelog.open(stream=0), tuplelog.open(stream=1)
process.complete_restore()
second.complete_restore()
if process.restored_checkpoint is None:
    while not process.is_suspend_requested():
        print("waiting", flush=True)
        time.sleep(0.1)
    threading.Thread(target=second.suspend, args=[b"second"]).start()
    process.suspend(b"first")
for handle in (second, process):
    handle.put(("result", handle.restored_checkpoint.decode()))
    handle.finish()
"""
    space.submit_job("--stream-count=2", *create_command(program))
    space.wait_for_output("waiting", 1)
    space.control_job("suspend")
    space.control_job("branch", "streams")
    for own in (space, Space(space.cluster, "streams")):
        own.control_job("resume")
        own.wait_for_job()
        results = [text for _, text in own.read_all(("result", str))]
        assert results == ["first", "second"], f"{own.name} has {results}"


def test_job_events(space: Space) -> None:
    """job events lists each failure, durably."""
    program = """
import os, time, tuplelog
time.sleep(1)
with tuplelog.open() as process:
    process.put(("before", process.rank))
    if process.incarnation == 1 and process.rank > 0:
        os.kill(os.getpid(), 9) if process.rank == 1 else os._exit(17)
    process.put(("after", process.rank))
"""
    assert space.run_job("-n", "3", *create_command(program)).returncode == 0
    events = space.get_events()
    kill_processes(node.pid for node in space.cluster.get_nodes("server"))
    space.cluster.start()
    assert (later_events := space.get_events()) == events, f"{events}, then {later_events}"
    for name, cause in (("worker-1", "9"), ("worker-2", "17")):
        own = [event for event in events if event.get("process") == name]
        assert all(event["time"] and event["host"] for event in own), own
        assert any(cause in event["cause"] for event in own), own
        assert any(1 <= (event.get("seconds_lost") or 0) < 60 for event in own), own
    assert not any(event.get("process") == "worker-0" for event in events), events


def test_retried_suspension_stops_a_group_in_one_step(space: Space) -> None:
    """A cooperative stop times out while rank 1 saves, and is retried during its replay."""
    program = """
    import os, time, tuplelog
    def append_line(name):
        with open(name, "a") as file:
            print(file=file)
    with tuplelog.open() as process:
        while not process.allreduce(int(process.is_suspend_requested()), "max"):
            append_line("steps")
            time.sleep(0.2)
        append_line(f"stops-{process.rank}")
        while process.rank == 1 and not os.path.exists("saved"):
            time.sleep(0.05)
        process.suspend(b"state")
    """
    saved_path = space.cluster.directory.with_name("saved")
    space.submit_job("-n", "2", *create_command(program))
    wait_until(lambda: space.read_lines("steps"))
    space.control_job("suspend", "--timeout", "5s")
    space.control_job("resume")
    wait_until(lambda: len(space.read_lines("stops-1")) == 2)
    wait_until(lambda: not space.cluster.get_status()["replay_barriers"])
    with ThreadPoolExecutor() as executor:
        executor.submit(space.control_job, "suspend", "--timeout", "15s")
        wait_until(lambda: space.get_job_state() != "running")
        saved_path.touch()
    result = space.cluster.run("job", "branch", space.name, "copy")
    assert result.returncode == 0, result.stderr
