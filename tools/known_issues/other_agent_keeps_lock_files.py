"""A worker that continues under another agent of the same machine removes its old lock files.

Each worker writes every restart file to a new directory, and removes the twelfth last one with
`rmdir`. The job is suspended and resumed on a `local` cluster with several agents, with no fault.

Cause: since 117359c3 the lock list is in the directory of the agent, and no longer in TMPDIR, which
all agents of a machine share. With `control`, the cluster has one agent.
"""

import sys
import time

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import os, time, tuplelog
from pathlib import Path

with tuplelog.open() as process:
    root = Path(f"restart-{process.rank}")
    root.mkdir(exist_ok=True)
    step = int((root / "input").read_text()) if process.restore_file(root / "input") else 0
    while step < 40:
        if step == 15:
            Path(f"ready-{process.rank}").touch()
            process.read(("continue", 0))
        step += 1
        (root / str(step)).mkdir(exist_ok=True)
        (root / str(step) / "model").write_text(str(step))
        if (old := root / str(step - 12)).exists():
            (old / "model").unlink(missing_ok=True)
            old.rmdir()
        process.checkpoint_file(root / str(step) / "model", wait=True)
"""


def run_resume(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary, "--servers", "1", "--agents", "1" if is_control else "3") as cluster:

        def list_agents() -> list[str]:
            return [row["agent"] for row in cluster.query_json("process", "list", "--space", "job")]

        cluster.submit_job("job", 4, cluster.write_program("worker.py", PROGRAM))
        wait_until(lambda: len(list(cluster.root.glob("ready-*"))) == 4, "step 15")
        old_agents = list_agents()
        cluster.run_command("job", "suspend", "job")
        if "drain" in sys.argv[2:]:
            cluster.run_command("node", "drain", old_agents[0])
        else:
            # Another job takes a slot, so the resume distributes the workers differently.
            cluster.run_command("run", "--detach", "--space", "other", "-n", 1, "--", "sleep", 300)
            time.sleep(1)
        cluster.run_command("job", "resume", "job")
        time.sleep(3)
        new_agents = list_agents()
        cluster.run_command("tuple", "put", "--space", "job", "continue", 0)
        state = cluster.wait_for_end("job", 100)
        lines = cluster.run_command("job", "logs", "job").stdout.splitlines()[-1:]
        has_error = any("Directory not empty" in line for line in lines)
        return has_error, f"{old_agents} to {new_agents}: the job is {state}; {lines}"


run_main(run_resume)
