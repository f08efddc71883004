"""A job waits for a tuple of its child job, which is cancelled.

`job attach` waits for the parent without end, as `run` does. With `control`, the child is not
cancelled, and puts the tuple.
"""

import subprocess
import sys
from pathlib import Path

from worker_testbed import Cluster, run_scenario, wait_until, write_event


def run_worker(directory: Path, role: str) -> None:
    import tuplelog

    with tuplelog.open() as process:
        if role == "child":
            write_event(directory, "child_started")
            assert wait_until((directory / "continue").exists, 300)
            with tuplelog.open(space="job", name="writer") as handle:
                handle.put(("result",))
        else:
            with tuplelog.open(space="side", name="parent") as handle:
                handle.spawn("child", [sys.executable, __file__, "worker", directory, "child"])
            process.take(("result",))


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_servers()
    cluster.start_agent(0, 2, 0)
    cluster.submit_job(1, "parent")
    assert cluster.wait_for_event(30, "child_started"), "the child has not started in 30 s"
    if is_control:
        (cluster.directory / "continue").touch()
    else:
        cluster.run_command("job", "cancel", "side").check_returncode()
    command = [cluster.binary, "--cluster", cluster.client_file, "job", "attach", "job"]
    try:
        status = subprocess.call(command, timeout=12)
    except subprocess.TimeoutExpired:
        return False, "`job attach` has not exited in 12 s"
    return (status == 0) == is_control, f"`job attach` exited with {status}"


run_scenario(run_test, run_worker)
