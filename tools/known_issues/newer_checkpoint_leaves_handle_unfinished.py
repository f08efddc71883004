"""A worker finishes a task on a further handle, is cut off, and saves a checkpoint on its machine.

Its successor lacks that checkpoint, and opens the handle again. The first machine returns, and the
successor is killed. The third worker restores the checkpoint that follows the task, and completes
the job, but `job attach` exits with 1. With `control`, the first machine does not return.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, wait_until, write_event


def run_worker(directory: Path) -> None:
    import tuplelog

    with tuplelog.open() as process:
        write_event(directory, "open", has_checkpoint=process.restored_checkpoint is not None)
        if process.restored_checkpoint is None:
            with tuplelog.open(name="task") as task:
                write_event(directory, "task start")
                time.sleep(8)
                task.put(("result", 1))
            write_event(directory, "task end")
            wait_until((directory / "fault").exists, 60)
            process.checkpoint(b"task is done")
        process.put(("result", 2))


def isolate_machine(name: str) -> None:
    address = f"10.77.2.{int(name[1:]) + 1}"
    commands = ["add table ip faults"]
    commands += ["add chain ip faults input { type filter hook input priority 0; }"]
    commands += [f"add rule ip faults input ip {end} {address} drop" for end in ("saddr", "daddr")]
    subprocess.run(["nft", "; ".join(commands)], check=True)


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 0)
    cluster.submit_job(1)
    machine = cluster.wait_for_event(60, "task end")["machine"]
    isolate_machine(machine)
    (cluster.directory / "fault").touch()
    assert wait_until(lambda: len(cluster.list_events("task start")) == 2, 60), "no successor"
    if not is_control:
        cluster.heal_network()
    time.sleep(6)
    os.kill(cluster.list_events("task start")[1]["pid"], signal.SIGKILL)
    result = cluster.run_command("job", "attach", "job")
    restores = [event["has_checkpoint"] for event in cluster.list_events("open")]
    finding = f"restored: {restores}; attach exited with {result.returncode}: {result.stderr}"
    return result.returncode == 0, finding


run_scenario(run_test, run_worker)
