"""Damage or an old copy on one server of three costs only its replicas.

The cluster has one seed and no shared file system. The seed restarts with a damaged log, or with
`old` on an old copy. `control` does that to s1, which is no seed.
"""

import shutil
import signal
import time

from cluster_support import Cluster, log_event, run_scenario

import tuplelog


def run_damage(binary, directory, *modes):
    shards = ["--tuple-shards", 1, "--chunk-shards", 1]
    cluster = Cluster(binary, directory, 3, "--seed", "10.77.1.1:7000", *shards)
    cluster.port = 7000
    for name in cluster.names:
        cluster.cluster_directories[name] = directory / f"cluster-{name}"
        cluster.copy_directory(directory / "cluster", directory / f"cluster-{name}")
    cluster.start_all()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put_many([("item", index) for index in range(50)])
    name = "s1" if "control" in modes else "s0"
    data_directory = cluster.get_data_directory(name)
    cluster.stop_servers(name, signal_number=signal.SIGTERM)
    if "old" in modes:
        cluster.copy_directory(data_directory, directory / "backup")
        cluster.start_all()
        cluster.stop_servers(name, signal_number=signal.SIGTERM)
        cluster.copy_directory(directory / "backup", data_directory)
    else:
        shutil.rmtree(next(data_directory.glob("store-*/chunk-0")))
    cluster.start_servers(name)
    time.sleep(5)
    is_healthy = bool(cluster.wait_until_healthy(60))
    log_event("\n".join(cluster.read_log(name).splitlines()[-3:]))
    try:
        reader = tuplelog.open(cluster.client_file, "data", "reader", deadline=10)
        tuple_count = len(reader.read_all(("item", int)))
    except tuplelog.Error as error:
        return False, f"over 65 s after the restart of {name}, no process can open: {error}"
    return is_healthy and tuple_count == 50, f"{tuple_count} of 50 tuples; healthy: {is_healthy}"


run_scenario(run_damage)
