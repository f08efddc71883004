"""One added server is paused through a restore, and resumes after new puts are confirmed.

Promise: a confirmed put survives a minority (B1, OPS13).
Cause: `has_restarted_since_restore` is false for the whole first run after a restore, however many
writes it has confirmed, so the evidence of the added server retires the restored replicas.
With `control`, that server stays paused. With `restarted`, the restored servers restart before it
resumes.
"""

import shutil
import signal
import time
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog

TUPLE_COUNT = 100


def run_restore(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3, "--tuple-shards", 6, "--chunk-shards", 2).start_all()
    names = list(cluster.names)
    cluster.stop_servers(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.copy_directory(cluster.get_data_directory(name), directory / name)
    cluster.names.append("s3")
    cluster.start_all()
    assert wait_until(lambda: len(cluster.get_status()["servers"]) == 4, 60)
    assert cluster.run_command("node", "drain", "s0", "--wait").returncode == 0
    assert cluster.wait_until_healthy()

    cluster.signal_servers(signal.SIGSTOP, "s3")
    cluster.stop_servers(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.copy_directory(directory / name, cluster.get_data_directory(name))
        shutil.rmtree(cluster.get_marker_directory(name))
    cluster.start_servers(*names)
    assert cluster.wait_until_healthy(45), cluster.run_command("status").stdout
    with tuplelog.open(cluster.client_file, "data", "producer", deadline=20) as producer:
        producer.put_many([("item", index) for index in range(TUPLE_COUNT)])
    if mode == "restarted":
        cluster.stop_servers(*names, signal_number=signal.SIGTERM)
        cluster.start_servers(*names)
    time.sleep(3)

    cluster.signal_servers(signal.SIGSTOP if mode == "control" else signal.SIGCONT, "s3")
    time.sleep(10)
    cluster.stop_servers("s3")
    counts = [cluster.read_log(name).count("retiring a replica") for name in names]
    try:
        reader = tuplelog.open(cluster.client_file, "data", "reader", deadline=20)
        count = len(reader.read_all(("item", int)))
    except tuplelog.UnavailableError as error:
        return False, f"retired replicas: {counts}; {error}"
    return count == TUPLE_COUNT, f"retired replicas: {counts}; {count} of {TUPLE_COUNT} puts exist"


run_scenario(run_restore)
