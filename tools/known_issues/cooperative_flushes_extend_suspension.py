"""`job suspend` ends at its timeout although a cooperative worker goes on saving checkpoints.

Promise (rescue.md): "a suspension waits for its `suspend`, up to the timeout". jobs.md: it outlasts
the timeout "while the flushes that it awaited then make progress".

Four workers ask `is_suspend_requested` at each step, but can stop only at every 10,000th. They save
a waited checkpoint of 1 MiB at each step, or with `duewait` whenever one is due. `job suspend
--timeout 10s` has not returned after 60 s.

Cause: a cooperative process stays awaited after its commit, so `take_ended` counts each of its
later flushes as progress. With `control`, the workers save no checkpoint.
"""

import subprocess
import sys
import time

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import sys, time, tuplelog
from pathlib import Path

mode = sys.argv[1]
with tuplelog.open() as process:
    step = int(process.restored_checkpoint or 0)
    while True:
        step += 1
        time.sleep(0.2)
        process.put(("step", process.rank, step))
        process.take(("step", process.rank, step))
        if process.is_suspend_requested() and step % 10_000 == 0:
            process.suspend(b"%d" % step)
        if mode == "wait":
            process.checkpoint((b"%d" % step).ljust(1 << 20), wait=True)
        elif mode.startswith("due") and process.is_checkpoint_due():
            process.checkpoint((b"%d" % step).ljust(1 << 20), wait=mode == "duewait")
        Path(f"started-{process.rank}").touch()
"""


def run_suspension(binary: str, is_control: bool) -> tuple[bool, str]:
    mode = "none" if is_control else sys.argv[2] if sys.argv[2:] else "wait"
    with LocalCluster(binary, "--agents", "2", "--servers", "1", "--racks", "2") as cluster:
        cluster.submit_job("ocean", 4, cluster.write_program("worker.py", PROGRAM), mode)
        wait_until(lambda: len(list(cluster.root.glob("started-*"))) == 4, "the first steps")
        start_time = time.monotonic()
        try:
            cluster.run_command("job", "suspend", "ocean", "--timeout", "10s", timeout=60)
        except subprocess.TimeoutExpired:
            return True, f"the job is {cluster.get_job_state('ocean')} after 60 s"
        duration = time.monotonic() - start_time
        return duration > 30, f"the suspension took {duration:.1f} s"


run_main(run_suspension)
