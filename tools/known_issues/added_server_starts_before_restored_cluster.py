"""A server that was added after a backup does not harm the cluster that was restored from it.

Three servers are restored in place, acknowledge puts, and are stopped. The added server starts
before them, with its old directory. `control` gives it an empty one.
"""

import shutil
import signal
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog

TUPLE_COUNT = 100


def run_restore(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3, "--tuple-shards", 6, "--chunk-shards", 2).start_all()
    original_names = list(cluster.names)
    cluster.stop_servers(*original_names, signal_number=signal.SIGTERM)
    for name in original_names:
        cluster.copy_directory(cluster.get_data_directory(name), directory / name)
    cluster.names.append("s3")
    cluster.start_all()
    assert cluster.run_command("node", "drain", "s0", "--wait").returncode == 0

    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    for name in original_names:
        cluster.copy_directory(directory / name, cluster.get_data_directory(name))
        shutil.rmtree(cluster.get_marker_directory(name))
    cluster.start_servers(*original_names)
    assert cluster.wait_until_healthy()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put_many([("item", index) for index in range(TUPLE_COUNT)])

    cluster.stop_servers(*original_names, signal_number=signal.SIGTERM)
    if mode == "control":
        cluster.erase_disk("s3")
    (directory / "s3.log").unlink()
    cluster.start_servers("s3")
    assert wait_until(lambda: " serving name=" in cluster.read_log("s3"), 30)
    cluster.start_servers(*original_names)
    wait_until(lambda: "retiring a replica" in cluster.read_log("s1"), 15)
    try:
        reader = tuplelog.open(cluster.client_file, "data", "reader", deadline=20)
        count = len(reader.read_all(("item", int)))
    except tuplelog.UnavailableError as error:
        return False, str(error)
    return count == TUPLE_COUNT, f"{count} of {TUPLE_COUNT} puts since the restore exist"


run_scenario(run_restore)
