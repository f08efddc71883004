"""Servers that were added after a backup do not serve the history that its restore has abandoned.

Three servers are restored in place, and are stopped. Three added servers, which are a majority of
the control shard, then start with their old directories. `control` gives them empty ones.
The restored servers then run beside them, and must keep their puts.
"""

import shutil
import signal
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog

TUPLE_COUNT = 100
ADDED_NAMES = ["s3", "s4", "s5"]


def run_restore(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3, "--tuple-shards", 6, "--chunk-shards", 2).start_all()
    original_names = list(cluster.names)
    cluster.stop_servers(*original_names, signal_number=signal.SIGTERM)
    for name in original_names:
        cluster.copy_directory(cluster.get_data_directory(name), directory / name)
    cluster.names += ADDED_NAMES
    cluster.start_all()
    # The cluster is healthy before they have registered.
    assert wait_until(lambda: len(cluster.get_status()["servers"]) == len(cluster.names), 60)
    assert cluster.run_command("node", "drain", "s0", "--wait").returncode == 0
    assert wait_until(
        lambda: set(ADDED_NAMES) <= set(cluster.get_status()["shards"][0]["servers"]), 60
    )
    assert cluster.wait_until_healthy()

    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    for name in original_names:
        cluster.copy_directory(directory / name, cluster.get_data_directory(name))
        shutil.rmtree(cluster.get_marker_directory(name))
    cluster.start_servers(*original_names)
    assert cluster.wait_until_healthy()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put_many([("item", index) for index in range(TUPLE_COUNT)])

    cluster.stop_servers(*original_names, signal_number=signal.SIGTERM)
    for name in ADDED_NAMES:
        if mode == "control":
            cluster.erase_disk(name)
        (directory / f"{name}.log").unlink()
    cluster.start_servers(*ADDED_NAMES)
    assert wait_until(lambda: " serving name=" in cluster.read_log("s3"), 30)
    wait_until(lambda: cluster.get_status().get("servers"), 10)
    shards = [shard["name"] for shard in cluster.get_status()["shards"] if shard["available"]]

    cluster.start_servers(*original_names)
    wait_until(lambda: all(cluster.processes[name].poll() for name in original_names), 15)
    cluster.stop_servers(*cluster.names)
    cluster.start_servers(*original_names)
    try:
        reader = tuplelog.open(cluster.client_file, "data", "reader", deadline=20)
        count = len(reader.read_all(("item", int)))
    except tuplelog.UnavailableError as error:
        return False, str(error)
    finding = f"the added servers serve {shards}; {count} of {TUPLE_COUNT} later puts exist"
    return not shards and count == TUPLE_COUNT, finding


run_scenario(run_restore)
