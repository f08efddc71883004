"""One full disk must not stop its shards while the others have room.

s0 has a quota of 256 MiB, and the others of 2 GiB. A producer puts 60 tuples of 4 MB in calls of
20. `control` puts them one by one.
"""

import time

from cluster_support import Cluster, log_event, run_scenario

import tuplelog


def run_puts(binary, directory, *modes):
    cluster = Cluster(binary, directory, 3, "--tuple-shards", 3, "--chunk-shards", 3)
    for name in cluster.names:
        quota = "256MiB" if name == "s0" else "2GiB"
        cluster.processes[name] = cluster.spawn_server(name, "--disk-quota", quota)
    cluster.start_all()
    time.sleep(3)
    batch_length = 1 if "control" in modes else 20
    producer = tuplelog.open(cluster.client_file, "data", "producer", deadline=75)
    for start in range(0, 60, batch_length):
        try:
            numbers = range(start, start + batch_length)
            producer.put_many([("item", number, bytes(4_000_000)) for number in numbers])
        except tuplelog.Error as error:
            status = cluster.get_status()
            log_event(
                [
                    (it["name"], it["pressure"], it["disk_used_bytes"] >> 20)
                    for it in status["servers"]
                ]
            )
            log_event(f"healthy: {status['healthy']}; problems: {status['problems']}")
            return False, f"the put from tuple {start} on fails: {error}"
    return True, "60 tuples were put"


run_scenario(run_puts)
