"""After a promotion, an unused handle makes the logs of all later tasks fill the disks.

The worker has one handle with a unique name, and takes each task of 1 MB through a further handle.
Its machine is killed. The successor saves a waited checkpoint of both long-lived handles after each
task.

Cause: `list_obsolete_handles` counts every unfinished handle of the owner as enclosing while `epoch
== standby_epoch`, which holds for the whole life of a promoted worker. The handle of the dead
worker never saves another checkpoint. The control has no `--standby`.
"""

import os
import uuid
from pathlib import Path

from worker_testbed import Cluster, run_scenario, write_event

TASK_COUNT = 400


def run_worker(directory: Path) -> None:
    import tuplelog

    if os.environ["TUPLELOG_RANK"] == "1":
        # A survivor prevents the hold, which would abandon the unused handle.
        tuplelog.open().take(("stop",))
    with tuplelog.open() as process, tuplelog.open(name=f"monitor-{uuid.uuid4()}") as monitor:
        for task in range(int(process.restored_checkpoint or 0), TASK_COUNT):
            process.put(("task", bytes([task % 256]) * 1_000_000))
            with tuplelog.open(name=f"task-{task}") as handle:
                handle.take(("task", bytes))
            process.checkpoint(b"%d" % (task + 1), wait=True)
            monitor.checkpoint(b"%d" % task, wait=True)
            write_event(directory, "task", task=task)


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.server_count, cluster.server_options = 1, ["--disk-quota", "256MiB"]
    cluster.start_servers()
    for index in range(4):
        cluster.start_agent(index, 1, 1)
    cluster.submit_job(2, options=[] if is_control else ["--standby"])
    cluster.kill_machine(cluster.wait_for_event(60, "task", task=60)["machine"])
    has_ended = cluster.wait_for_event(70, "task", task=TASK_COUNT - 1) is not None
    task = cluster.list_events("task")[-1]["task"]
    retained_bytes = cluster.get_json("status").get("retained_bytes")
    return has_ended, f"{task + 1} of {TASK_COUNT} tasks; {retained_bytes=}"


run_scenario(run_test, run_worker)
