"""A program must be able to remove its old restart directories after a recovery too.

The worker uses a new directory for each checkpoint, keeps the last 10, and removes the oldest with
`rmdir`. It is killed once. `control` omits the kill.
"""

from local_cluster import LocalCluster, run_main

PROGRAM = """
import os, signal, sys, tuplelog
from pathlib import Path

with tuplelog.open() as process:
    step = int(Path("input").read_text()) if process.restore_file("input") else 0
    while step < 40:
        step += 1
        process.put(("result", step))
        old_directory = Path(f"restart-{step - 10}")
        if old_directory.exists():
            (old_directory / "state").unlink(missing_ok=True)
            old_directory.rmdir()
        path = Path(f"restart-{step}/state")
        path.parent.mkdir(exist_ok=True)
        path.write_text(str(step))
        process.checkpoint_file(path, wait=True)
        if (step, process.incarnation, sys.argv[1]) == (20, 1, "kill"):
            os.kill(os.getpid(), signal.SIGKILL)
"""


def check_job_state(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", PROGRAM)
        cluster.submit_job("test", 1, program, "control" if is_control else "kill")
        state = cluster.wait_for_end("test", 90)
        step_count = len(cluster.list_tuples("test"))
        output = cluster.run_command("job", "logs", "test", check=False).stdout
        errors = sorted({line for line in output.splitlines() if "Error" in line})
        return state != "finished", f"the job is {state} after {step_count} of 40 steps: {errors}"


run_main(check_job_state)
