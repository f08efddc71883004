"""A worker makes one set-up call if it has no checkpoint, and then always loads data for 14 s.

Promise: P6, a recovery with a second crash takes at most 60 s, or `status` warns.
Cause: `StartTime` counts only the time before the first call as set-up. In the first incarnation
the load follows that call, so the start is estimated as 0 s. `control` omits the set-up call.
"""

import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, wait_until, write_event


def run_worker(directory: Path, is_control: str) -> None:
    import tuplelog

    process = tuplelog.open()
    if process.restored_checkpoint is None and is_control == "False":
        process.put(("started", process.name))
    time.sleep(14)
    for step in range(int(process.restored_checkpoint or 0), 10_000):
        time.sleep(1)
        process.put(("result", step))
        write_event(directory, "step", step=step, incarnation=process.incarnation)
        if process.is_checkpoint_due():
            write_event(directory, "due", step=step, incarnation=process.incarnation)
            time.sleep(0.3)
            process.checkpoint(str(step + 1).encode())


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_servers()
    for index in range(5):
        cluster.start_agent(index, 1, 1)
    cluster.submit_job(1, is_control)
    assert wait_until(lambda: len(cluster.list_events("due")) >= 2, 90), "no second checkpoint"
    has_warning = False
    for _ in range(60):
        has_warning |= "would need" in cluster.run_command("status").stdout
        if wait_until(lambda: len(cluster.list_events("due")) >= 4, 1, 0.02):
            break
    due = cluster.list_events("due")[3]
    cluster.kill_machine(due["machine"])
    crash_time, step, incarnation = time.monotonic(), due["step"], due["incarnation"]
    event = cluster.wait_for_event(70, "step", step=step - 1, incarnation=incarnation + 1)
    assert event, "the successor has not replayed the last steps"
    cluster.kill_machine(event["machine"])
    event = cluster.wait_for_event(70, "step", step=step, incarnation=incarnation + 2)
    assert event, "the second successor has not replayed the last step"
    seconds = event["time"] - crash_time
    return seconds <= 60 or has_warning, f"the recovery took {seconds:.1f} s, {has_warning=}"


run_scenario(run_test, run_worker)
