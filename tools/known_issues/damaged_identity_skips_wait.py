"""Putting back the `store.json` of two servers of five must revive every shard.

The files are missing at a start, and are put back after 15 s. `control` hides a log directory
instead, for which the servers wait until their shards serve without them.
"""

import signal
import time

from cluster_support import Cluster, log_event, run_scenario

import tuplelog


def run_damage(binary, directory, *modes):
    cluster = Cluster(binary, directory, 5).start_all()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put_many([("item", index) for index in range(200)])
    shards = cluster.get_status()["shards"]
    names = next(it["servers"] for it in shards if it["name"] == "tuple-0")[:2]
    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    pattern = "store-*/tuple-0" if "control" in modes else "store.json"
    paths = {name: next(cluster.get_data_directory(name).glob(pattern)) for name in names}
    for name, path in paths.items():
        path.rename(directory / f"{name}.hidden")
    cluster.start_servers(*cluster.names)
    time.sleep(15)
    log_event(f"problems: {cluster.get_status().get('problems')}")
    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    for name, path in paths.items():
        (directory / f"{name}.hidden").rename(path)
    cluster.start_servers(*cluster.names)
    is_healthy = bool(cluster.wait_until_healthy(60))
    log_event(f"problems: {cluster.get_status().get('problems')}")
    return is_healthy, f"healthy 60 s after the files were put back: {is_healthy}"


run_scenario(run_damage)
