"""A branch must not share a spawned child with its original.

Promise: `job branch` keeps a state from which several jobs can continue (rescue.md).

A driver, started by hand, spawns a worker, which creates an implicit job. The worker spawns an
accumulator through a further handle in another space, and finishes that handle. After the branch,
each job adds 10 and must get the sum 10. `control` uses the space of the job.

Cause: a process records only the submitted job from which it descends. Here there is none, so
`job branch` cannot tell the accumulator from the child of an unrelated driver.
"""

import subprocess

from local_cluster import LocalCluster, run_main, wait_until

DRIVER = """
import sys, tuplelog

with tuplelog.open(space="test", name="driver") as process:
    process.spawn("worker", [sys.executable, *sys.argv[1:]])
"""

ACCUMULATOR = """
import tuplelog
from pathlib import Path

with tuplelog.open() as process:
    total = int(process.restored_checkpoint or b"0")
    while not process.is_suspend_requested():
        Path("accumulator-started").touch()
        if term := process.take(("term", int), timeout=0.1):
            total += term[1]
            process.put(("sum", total))
    process.suspend(str(total).encode())
"""

WORKER = """
import os, sys, time, tuplelog
from pathlib import Path

own_space = os.environ["TUPLELOG_SPACE"]
child_space = "other" if sys.argv[1] == "other" else own_space

with tuplelog.open() as process:
    if process.restored_checkpoint is None:
        with tuplelog.open(space=child_space, name="launcher") as launcher:
            launcher.spawn("accumulator", [sys.executable, sys.argv[2]])
        while not process.is_suspend_requested():
            Path("worker-started").touch()
            time.sleep(0.05)
        process.suspend({"step": 1})
    with tuplelog.open(space=child_space, name=f"client-{own_space}") as client:
        client.put(("term", 10))
        process.put(("result", client.take(("sum", int))[1]))
"""


def get_resumed_sum(cluster: LocalCluster, space: str) -> int:
    cluster.run_command("job", "resume", space)
    results = wait_until(lambda: cluster.list_tuples(space, "result", "int"), f"the sum of {space}")
    return int(results[0][1])


def check_branch(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        accumulator = cluster.write_program("accumulator.py", ACCUMULATOR)
        worker = cluster.write_program("worker.py", WORKER)
        command = [cluster.python, cluster.write_program("driver.py", DRIVER), worker]
        command += ["own" if is_control else "other", accumulator]
        subprocess.run(command, env=cluster.environment, check=True, timeout=60)
        for name in ["worker", "accumulator"]:
            wait_until((cluster.root / f"{name}-started").exists, f"the start of the {name}")
        cluster.run_command("job", "suspend", "test")
        result = cluster.run_command("job", "branch", "test", "copy", check=False)
        if result.returncode != 0:
            return False, f"branch was refused: {result.stderr}"
        sums = {space: get_resumed_sum(cluster, space) for space in ["copy", "test"]}
        return set(sums.values()) != {10}, f"the sums are {sums}, and each must be 10"


run_main(check_branch)
