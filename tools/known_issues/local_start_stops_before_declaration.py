"""A local cluster of three servers is moved, and one data directory is lost.

`local start` fails after 120 s, names `node declare-lost`, and stops the servers. That command then
finds no server. With `control`, the data directory is kept.
"""

import shutil

from local_cluster import LocalCluster, run_main


def run_start(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary, "--servers", "3") as cluster:
        cluster.run_command("local", "stop", "--dir", cluster.directory)
        cluster.directory = cluster.directory.rename(cluster.root / "moved")
        cluster.environment["TUPLELOG_CLUSTER"] = str(cluster.directory / "client.toml")
        if not is_control:
            shutil.rmtree(cluster.directory / "data/server-0")
        start = cluster.run_command("local", "start", "--dir", cluster.directory, check=False)
        if start.returncode == 0:
            return False, "the cluster serves"
        result = cluster.run_command("node", "declare-lost", "server-0", check=False)
        return result.returncode != 0, start.stderr + result.stderr


run_main(run_start)
