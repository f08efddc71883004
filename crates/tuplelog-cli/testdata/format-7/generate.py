"""Wrote `servers.tar.gz` with release 0.6.0: `python generate.py generate`, in an empty directory.

Without arguments, it is the worker of the jobs, and `model.rs` makes the same calls. By space:

- `unstarted` was suspended before any agent existed.
- `reference` has finished.
- `test` is suspended. Its workers have checkpoints, logs, a group, and further handles that are
  unfinished, retained and finished.
- `held` has been resumed, and its hold waits for a worker that has not opened its process.
- `running` runs. One of its workers is a promoted standby.
- `plain` runs a command that never opens.
- `parent` runs, and has spawned the job in `child` through a further handle.
"""

import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import tuplelog

COMMAND = ["sh", "-c", 'exec "$WORKER" $WORKER_ARGUMENTS']
PADDING = bytes(100_000)


def run_task(rank: int, step: int, value: int) -> int:
    with tuplelog.open(name=f"task-{rank}-{step}") as task:
        task.put(("task", rank, 3 * value + step))
        return int(task.take(("task", rank, int))[2])


def run_model(process: tuplelog.Process, rank: int) -> None:
    side = tuplelog.open(name=f"side-{rank}")
    if side.restored_checkpoint is None:
        side.put(("side", rank))
        side.checkpoint(b"side", wait=True)
    checkpoint = process.restored_checkpoint
    first_step, total = struct.unpack_from("<qq", checkpoint) if checkpoint else (0, rank + 1)
    for step in range(first_step, 4):
        total = run_task(rank, step, total)
        process.put(("large", rank, PADDING))
        total += process.allreduce(total)
        if step == 2:
            process.put(("waiting", rank))
            process.read(("continue",))
        process.take(("large", rank, bytes))
        if step == rank:
            process.checkpoint(struct.pack("<qq", step + 1, total) + PADDING, wait=True)
    side.take(("side", rank))
    side.finish()
    process.put(("result", rank, total))


def run_worker() -> None:
    space, rank = os.environ["TUPLELOG_SPACE"], int(os.environ["TUPLELOG_RANK"])
    if space == "plain" or ((space, rank) == ("held", 1) and Path(os.environ["BLOCK"]).exists()):
        time.sleep(3600)
    with tuplelog.open() as process:
        if space == "parent":
            with tuplelog.open(space="child", name="launcher") as launcher:
                launcher.spawn("child", COMMAND)
        if space in ("parent", "child"):
            process.put(("waiting", rank))
            process.read(("continue",))
            process.put(("result", rank, 7))
        else:
            run_model(process, rank)


def run_command(arguments: str, *command: str) -> str:
    return subprocess.check_output(["tuplelog", *arguments.split(), *command], text=True)


def start_job(space: str, count: int, options: str = "") -> None:
    """Submit with a working directory and a PATH that exist on every machine."""
    arguments = f"run --detach --space {space} -n {count} {options} --".split()
    environment = {"PATH": "/usr/bin:/bin", "TUPLELOG_CLUSTER": os.environ["TUPLELOG_CLUSTER"]}
    command = [str(shutil.which("tuplelog")), *arguments, *COMMAND]
    subprocess.run(command, check=True, cwd="/", env=environment)


def wait_for_workers(space: str, count: int) -> None:
    for rank in range(count):
        run_command(f"tuple read --space {space} waiting {rank}")


def list_tree(pid: int) -> list[int]:
    files = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for file in files for child in file.read_text().split()]
    return [pid] + [descendant for child in children for descendant in list_tree(child)]


def generate_archive() -> None:
    directory = Path.cwd()
    os.environ["TUPLELOG_CLUSTER"] = str(directory / "cluster/client.toml")
    os.environ["BLOCK"] = str(directory / "block")
    os.environ["WORKER"], os.environ["WORKER_ARGUMENTS"] = sys.executable, __file__
    start = "local start --dir cluster --tuple-shards 3 --chunk-shards 2"
    run_command(f"{start} -- --threads 1")
    paused: list[int] = []
    try:
        start_job("unstarted", 3)
        run_command("job suspend unstarted --timeout 0s")
        nodes = json.loads(run_command("local start --dir cluster --agents 2 --json"))["nodes"]
        for space in ["reference", "test", "held", "running"]:
            start_job(space, 3, "--standby" if space == "running" else "")
            wait_for_workers(space, 3)
        run_command("tuple put --space reference continue")
        run_command("job attach reference")
        for space in ["test", "held"]:
            run_command(f"job suspend {space} --timeout 0s")
        Path("block").touch()
        run_command("job resume held")
        start_job("plain", 2)
        start_job("parent", 1)
        wait_for_workers("child", 1)
        time.sleep(3)
        paused = list_tree(next(node["pid"] for node in nodes if node["name"] == "agent-0"))
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(4)
        print(run_command("job list --json"), run_command("process list"))
        for node in nodes:
            if node["name"].startswith("server"):
                os.kill(node["pid"], signal.SIGTERM)
        time.sleep(3)
    finally:
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        run_command("local stop --dir cluster")
    archive = ["tar", "-czSf", "servers.tar.gz", "-C", "cluster/data"]
    subprocess.run([*archive, "server-0", "server-1", "server-2"], check=True)


if __name__ == "__main__":
    generate_archive() if sys.argv[1:] == ["generate"] else run_worker()
