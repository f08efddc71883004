"""A job is suspended, gets a command with one more argument that changes nothing, and is resumed.
Its model replays a call every 0.5 s for 40 s, while a second thread waits with a further handle.

Expected: the hold waits for the replay, which advances, and the job continues.
`control` leaves the command as it is.
"""

import sys
import threading
import time
from pathlib import Path

from worker_testbed import run_scenario, wait_until, write_event

REPLAY_STEP_COUNT = 80


def run_worker(directory, *_):
    import tuplelog

    def put_diagnostics():
        with tuplelog.open(name="diagnostics") as helper:
            for index in range(10_000):
                helper.put(("diagnostic", index))
                if not helper.is_replaying:
                    time.sleep(1)

    threading.Thread(target=put_diagnostics, daemon=True).start()
    with tuplelog.open() as process:
        for step in range(10_000):
            time.sleep(0.5)
            process.put(("model", step))
            write_event(directory, "step", step=step, incarnation=process.incarnation)


def run_test(cluster, is_control):
    def get_state():
        return cluster.get_json("job", "list")[0]["state"]

    cluster.server_count = 1
    cluster.start_servers()
    cluster.start_agent(0, 1, 0)
    cluster.submit_job(1)
    assert cluster.wait_for_event(90, "step", step=REPLAY_STEP_COUNT), "too few steps in 90 s"
    commands = [["job", "suspend", "job", "--timeout", "0s"], ["job", "resume", "job"]]
    if not is_control:
        python = Path(cluster.binary).with_name("python")
        program = [python if python.exists() else sys.executable, Path(__file__).resolve()]
        program += ["worker", cluster.directory, "verbose"]
        commands.insert(1, ["job", "update", "job", "--", *program])
    for command in commands:
        result = cluster.run_command(*command)
        assert result.returncode == 0, result.stderr

    def has_continued():
        return bool(cluster.list_events("step", step=REPLAY_STEP_COUNT + 10))

    wait_until(lambda: has_continued() or get_state() == "failed", 90, 0.5)
    print(cluster.run_command("job", "events", "job").stdout)
    step_count = len(cluster.list_events("step", incarnation=2))
    return has_continued(), f"the job is {get_state()} after {step_count} steps of the new worker"


run_scenario(run_test, run_worker)
