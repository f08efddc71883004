"""A worker opens a further handle for each of 4 tasks, takes the task and puts a result.

A backup is made after task 0, and all servers are restored from it in place after task 2. The
worker runs task 3, and `job attach` exits with 0 without results 1 and 2. With `shell`, the worker
is a script that runs `tuplelog tuple`. With `control`, the servers restart without the restore.
With `last`, the restore follows task 3, which is detected.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import os
import time

import tuplelog

with tuplelog.open() as process:
    for index in range(4):
        with tuplelog.open(name=f"task-{index}") as handle:
            handle.take(("task", index))
            handle.put(("result", index))
        open(f"done-{index}", "w").close()
        while not os.path.exists(f"continue-{index}"):
            time.sleep(0.05)
"""

SCRIPT = """
for index in 0 1 2 3; do
    "$0" tuple put result $index
    touch done-$index
    until [ -e continue-$index ]; do sleep 0.05; done
done
"""


def stop_servers(cluster: LocalCluster) -> list[Path]:
    """Stops the servers, but not the agent, and returns their data directories."""
    nodes = json.loads((cluster.directory / "nodes.json").read_text())
    servers = [node for node in nodes if node["role"] == "server"]
    for server in servers:
        os.kill(server["pid"], signal.SIGTERM)
    for server in servers:
        wait_until(lambda pid=server["pid"]: not is_running(pid), "the exit of a server")
    return [Path(server["data_dir"]) for server in servers]


def is_running(pid: int) -> bool:
    try:
        return any((task / "cmdline").read_bytes() for task in Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return False


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def run_restore(binary: str, is_control: bool) -> tuple[bool, str]:
    modes = sys.argv[2:]
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as parent,
        LocalCluster(
            binary, "--agents", "1", "--", "--rollback-marker-dir", f"{parent}/m"
        ) as cluster,
    ):
        for index in range(4):
            cluster.run_command("tuple", "put", "--space", "ocean", "task", index)
        if "shell" in modes:
            command = ["sh", "-ec", SCRIPT, cluster.binary]
            cluster.run_command("run", "--detach", "--space", "ocean", "--", *command)
        else:
            cluster.submit_job("ocean", 1, cluster.write_program("worker.py", PROGRAM))
        for index in range(4):
            wait_until((cluster.root / f"done-{index}").exists, f"task {index}")
            if index == 0:
                for directory in stop_servers(cluster):
                    copy_directory(directory, cluster.root / directory.name)
            elif index == (3 if "last" in modes else 2):
                directories = stop_servers(cluster)
                if not is_control:
                    for directory in directories:
                        copy_directory(cluster.root / directory.name, directory)
                    shutil.rmtree(f"{parent}/m")
            cluster.run_command("local", "start", "--dir", cluster.directory)
            (cluster.root / f"continue-{index}").touch()
        status = cluster.run_command("job", "attach", "ocean", check=False).returncode
        results = sorted({index for _, index in cluster.list_tuples("ocean", "result", "int")})
        return status == 0 and len(results) < 4, f"exit status {status}, results {results}"


run_main(run_restore)
