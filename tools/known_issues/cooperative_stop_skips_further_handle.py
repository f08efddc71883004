"""A suspension must wait for the checkpoint of a further handle, also in a cooperative stop.

Promise: of a further handle, "a suspension waits for its checkpoint" (writing-workers.md), and
after a cooperative stop "nothing is left to replay" (rescue.md).

A thread makes one call every 4 s on a further handle, and checkpoints whenever that is due. The
main thread stops cooperatively. `control` makes it wait for the checkpoint of the thread first.

Cause: `suspend` ends the worker at once, and `stop_suspended_process` then stops awaiting its
handles. `job suspend` exits with 0, and `job branch` is refused.
"""

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import sys, threading, time, tuplelog
from pathlib import Path

has_checkpoint = threading.Event()

def write_diagnostics():
    with tuplelog.open(name="diagnostics") as handle:
        handle.checkpoint({"step": 0}, wait=True)
        for step in range(1, 100):
            handle.put(("diagnostics", step))
            Path("started").touch()
            time.sleep(4)
            if handle.is_checkpoint_due():
                handle.checkpoint({"step": step}, wait=True)
                has_checkpoint.set()
                time.sleep(4)

with tuplelog.open() as process:
    threading.Thread(target=write_diagnostics, daemon=True).start()
    while not process.is_suspend_requested():
        time.sleep(0.05)
    if sys.argv[1] == "wait":
        has_checkpoint.wait()
    process.suspend({"step": 1})
"""


def check_branch(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", PROGRAM)
        cluster.submit_job("test", 1, program, "wait" if is_control else "stop")
        wait_until((cluster.root / "started").exists, "the first put")
        cluster.run_command("job", "suspend", "test")
        result = cluster.run_command("job", "branch", "test", "copy", check=False)
        return result.returncode != 0, f"branch exited with {result.returncode}: {result.stderr}"


run_main(check_branch)
