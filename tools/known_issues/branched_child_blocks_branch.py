"""`job branch` accepts a job whose child in another space has finished.

Promise (CHANGELOG, 0.4.0): the refusal lasts "until that has finished".

An operator branches the job of the child to keep its state. The child then finishes, but its parent
is still refused, because of the suspended copy, which no worker has spawned or uses.

Cause: `check_children` takes each unfinished process with the same origin in a job without groups
for a child. With `control`, the job of the child is not branched.
"""

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import sys, time, tuplelog
from pathlib import Path

role = sys.argv[1]
with tuplelog.open() as process:
    if role == "parent":
        with tuplelog.open(space="other", name="spawner") as handle:
            handle.spawn("child", [sys.executable, sys.argv[0], "child"])
    while not process.try_take(("stop", 0)):
        if process.is_suspend_requested():
            process.suspend(b"state")
        Path(role).touch()
        time.sleep(0.2)
"""


def check_branch(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        cluster.submit_job("job", 1, cluster.write_program("worker.py", PROGRAM), "parent")
        for role in "parent", "child":
            wait_until((cluster.root / role).exists, f"the start of the {role}")
        cluster.run_command("job", "suspend", "job")
        cluster.run_command("job", "suspend", "other")
        if not is_control:
            cluster.run_command("job", "branch", "other", "other-copy")
        cluster.run_command("job", "resume", "other")
        cluster.run_command("tuple", "put", "--space", "other", "stop", 0)
        cluster.run_command("job", "attach", "other")
        result = cluster.run_command("job", "branch", "job", "copy", check=False)
        return result.returncode != 0, f"branch exited with {result.returncode}: {result.stderr}"


run_main(check_branch)
