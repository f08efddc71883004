"""Two agents must not run the same process, even if one has a copy of the other's directory.

The directory of a stopped agent is copied, as into a machine image, and both copies start under one
name. `control` gives the second agent another name.
"""

import subprocess
import time

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import os, time
with open("starts", "a") as file:
    print(os.environ["TUPLELOG_PROCESS"], file=file)
time.sleep(60)
"""


def start_agent(cluster, directory_name, name):
    command = [cluster.binary, "agent", "--cluster", cluster.directory / "agent.toml"]
    command += ["--data-dir", cluster.root / directory_name, "--name", name, "--slots", "2"]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def count_starts(binary, is_control):
    with LocalCluster(binary, "--agents", "0", "--servers", "1") as cluster:
        agents = [start_agent(cluster, "original", "node")]
        try:
            wait_until(lambda: len(cluster.query_json("node", "list")) == 2, "the registration")
            agents[0].terminate()
            agents[0].wait()
            subprocess.run(
                ["cp", "-a", cluster.root / "original", cluster.root / "copy"], check=True
            )
            agents.append(start_agent(cluster, "original", "node"))
            agents.append(start_agent(cluster, "copy", "other" if is_control else "node"))
            cluster.submit_job("test", 2, cluster.write_program("worker.py", PROGRAM))
            wait_until(lambda: len(cluster.read_lines("starts")) >= 2, "two workers")
            time.sleep(5)
            starts = cluster.read_lines("starts")
            return len(starts) > 2, f"2 processes have these workers: {starts}"
        finally:
            for agent in agents:
                agent.terminate()
                agent.wait()


run_main(count_starts)
