"""Servers that are installed again from the files of `init` must not found a second cluster.

A cluster with one seed and no shared directory has grown from three servers to four. The first
three lose their disks and get the bootstrap token back, while the fourth is down. With `control`,
it runs.
"""

import re
import shutil
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog


def run_installation(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    options = ["--seed", "10.77.1.1:7000", "--tuple-shards", 1, "--chunk-shards", 1]
    cluster = Cluster(binary, directory, 3, *options)
    cluster.port = 7000
    for path in (directory / "cluster").glob("*.toml"):
        path.write_text(re.sub(r"(?m)^rendezvous_directory.*\n", "", path.read_text()))
    shutil.copytree(directory / "cluster", directory / "installation")
    cluster.start_all().start_servers("s3")
    assert wait_until(lambda: len(cluster.get_status().get("servers", [])) == 4, 30)
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put(("item",))
    cluster.power_off(*cluster.names, *([] if mode == "control" else ["s3"]))
    for name in cluster.names:
        cluster.erase_disk(name)
    cluster.copy_directory(directory / "installation", directory / "cluster")
    cluster.start_servers(*cluster.names)
    try:
        found = tuplelog.open(cluster.client_file, "data", "late", deadline=25).try_read(("item",))
    except tuplelog.UnavailableError:
        return True, "the empty servers do not serve"
    return found is not None, f"try_read of an acknowledged tuple returns {found}"


run_scenario(run_installation)
