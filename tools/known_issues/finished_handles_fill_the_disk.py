"""A consumer takes each task of 1 MB through a handle of its own, and finishes that.

Its own process saves no checkpoint, so the logs of those handles stay, and fill a quota of 256 MiB.
With `control`, it saves the checkpoints that are due.
"""

import time

from local_cluster import LocalCluster, run_main

TASK_COUNT, STALL_TIMEOUT = 400, 45
WORKER = """
    import os, sys, tuplelog

    task_count, is_control = int(sys.argv[1]), sys.argv[2] == "True"
    with tuplelog.open() as process:
        index = int(process.restored_checkpoint or 0)
        while index < task_count:
            if process.rank == 0:
                process.put(("task", index, bytes([index % 256]) * 1_000_000))
                process.put(("ready", index))
                index += 1
            elif process.take(("ready", index), timeout=1):
                with tuplelog.open(name=f"task-{index}") as handle:
                    handle.take(("task", index, bytes))
                index += 1
                with open(f"{os.path.dirname(__file__)}/progress", "a") as file:
                    print(index, file=file)
            if (is_control or process.rank == 0) and process.is_checkpoint_due():
                process.checkpoint(b"%d" % index)
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    options = "--agents", "3", "--servers", "1", "--racks", "3", "--", "--disk-quota", "256MiB"
    with LocalCluster(binary, *options) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("job", 2, program, TASK_COUNT, is_control)
        done_count, progress_time = 0, time.monotonic()
        while done_count < TASK_COUNT and time.monotonic() - progress_time < STALL_TIMEOUT:
            time.sleep(1)
            if (count := len(cluster.read_lines("progress"))) > done_count:
                done_count, progress_time = count, time.monotonic()
        return done_count < TASK_COUNT, f"{done_count} of {TASK_COUNT} tasks are done"


run_main(run_scenario)
