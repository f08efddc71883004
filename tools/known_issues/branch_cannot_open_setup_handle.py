"""A worker opens and finishes the handle `setup` at each start, and is suspended and branched.

`job branch` exits with 0, but the branch fails with `AlreadyFinished`, because a copy has no logs.
With `control`, the original is resumed instead.
"""

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import time, tuplelog
from pathlib import Path

with tuplelog.open() as process:
    with tuplelog.open(name="setup") as setup:
        setup.put(("grid", 1))
    if process.restored_checkpoint is None:
        while not process.is_suspend_requested():
            Path("started").touch()
            time.sleep(0.05)
        process.suspend(b"state")
"""


def check_branch(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        cluster.submit_job("job", 1, cluster.write_program("worker.py", PROGRAM))
        wait_until((cluster.root / "started").exists, "the start of the worker")
        cluster.run_command("job", "suspend", "job")
        result = cluster.run_command("job", "branch", "job", "copy", check=False)
        if result.returncode != 0:
            return False, f"branch was refused: {result.stderr}"
        space = "job" if is_control else "copy"
        cluster.run_command("job", "resume", space)
        state = cluster.wait_for_end(space, 60)
        return state != "finished", f"the job in {space} is {state}"


run_main(check_branch)
