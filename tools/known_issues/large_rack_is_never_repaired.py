"""The replicas of a lost rack are rebuilt, even if it has four of seven servers.

With `control`, it has three of six.
"""

import time
from pathlib import Path

from cluster_support import Cluster, log_event, run_scenario, wait_until


def run_test(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    racks = ["r1", "r2", "r3"] + ["r0"] * (3 if mode == "control" else 4)
    init_options = ["--repair-delay", "5s", "--tuple-shards", "8", "--chunk-shards", "4"]
    cluster = Cluster(binary, directory, len(racks), *init_options, racks=racks).start_all()
    time.sleep(5)
    cluster.stop_servers(*cluster.names[3:])
    time.sleep(5)
    assert wait_until(lambda: cluster.get_status()["serving"], 20)
    cluster.wait_until_healthy(60)
    log_event(cluster.run_command("status").stdout)
    count = cluster.get_status()["under_replicated_shard_count"]
    return count == 0, f"{count} shards lack a replica 60 s after the repair delay"


run_scenario(run_test)
