"""A suspension does not wait for further handles that have never used checkpoints.

Promise (jobs.md): "A further handle that has never used or asked about checkpoints is not waited
for, if the worker's own process has one."

Eight workers checkpoint whenever one is due, and open a further handle for each task of 0.2 to 1 s.
`job suspend --timeout 40s` takes its whole timeout.

Cause: before the timeout, `take_ended` still counts each `finish` as progress, so the 2 s after
which `is_auxiliary` holds never pass. `control` makes the same calls with the own process of each
worker.
"""

import subprocess
import time

from local_cluster import LocalCluster, run_main

PROGRAM = """
import random
import sys
import time

import tuplelog

mode = sys.argv[1]


def run_task(process, name):
    process.put(("started", name))
    time.sleep(random.uniform(0.2, 1))
    process.put(("result", name))


with tuplelog.open() as process:
    if mode == "child":
        run_task(process, process.name)
        index = 10**6
    else:
        index = int(process.restored_checkpoint or b"0")
    while index < 10**6:
        name = f"task-{process.rank}-{index}"
        time.sleep(0.1)
        if mode == "handle":
            with tuplelog.open(name=name) as handle:
                run_task(handle, name)
        elif mode == "spawn":
            process.spawn(name, [sys.executable, sys.argv[0], "child"])
        else:
            run_task(process, name)
        process.take(("result", name))
        index += 1
        if process.is_checkpoint_due():
            process.checkpoint(str(index).encode())
"""


def run_suspension(binary: str, is_control: bool) -> tuple[bool, str]:
    mode = "own" if is_control else "handle"
    with LocalCluster(binary) as cluster:
        cluster.submit_job("ocean", 8, cluster.write_program("worker.py", PROGRAM), mode)
        time.sleep(6)
        start_time = time.monotonic()
        try:
            cluster.run_command("job", "suspend", "ocean", "--timeout", "40s", timeout=60)
        except subprocess.TimeoutExpired:
            return True, f"the job is {cluster.get_job_state('ocean')} after 60 s"
        duration = time.monotonic() - start_time
        return duration > 20, f"the suspension took {duration:.1f} s"


run_main(run_suspension)
