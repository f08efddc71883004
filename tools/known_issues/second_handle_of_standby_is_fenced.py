"""Under `--standby`, a machine is stopped, and the standby is promoted by a call of its own
process. The original then runs again, and checkpoints its further handle.

Expected: the promoted worker continues. With `control`, the original stays stopped.
"""

import os
import signal
import time

from worker_testbed import run_scenario, send_signal, wait_until, write_event


def run_worker(directory):
    import tuplelog

    write_event(directory, "start")
    process = tuplelog.open()
    further = tuplelog.open(name="further")
    if further.restored_checkpoint is None:
        further.put(("further", 1))
        if "TUPLELOG_STANDBY_FILE" in os.environ:
            process.put(("own", 1))
            write_event(directory, "promoted")
            wait_until((directory / "standby-continues").exists, 120)
        else:
            write_event(directory, "ready")
            wait_until((directory / "original-continues").exists, 120)
        further.put(("further", 2))
        further.checkpoint(b"2", wait=True)
    write_event(directory, "checkpoint")
    time.sleep(600)


def run_test(cluster, is_control):
    cluster.server_count = 1
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 0)
    cluster.submit_job(1, options=["--standby"])
    original = cluster.wait_for_event(60, "ready")
    send_signal(cluster.list_machine_pids(original["machine"]), signal.SIGSTOP)
    standby = cluster.wait_for_event(30, "promoted")
    assert standby, "no standby was promoted in 30 s"
    if not is_control:
        (cluster.directory / "original-continues").touch()
        send_signal([original["pid"]], signal.SIGCONT)
        cluster.wait_for_event(15, "checkpoint", pid=original["pid"])
    (cluster.directory / "standby-continues").touch()

    def has_successor_continued():
        return any(event["pid"] != original["pid"] for event in cluster.list_events("checkpoint"))

    assert wait_until(has_successor_continued, 30), "no successor continued in 30 s"
    start_count = len(cluster.list_events("start"))
    return start_count == 2, f"{start_count} workers started"


run_scenario(run_test, run_worker)
