"""The copy of an idle shard over a slow link transfers its data several times.

Arguments: the rate of the link (`control` for none), the number of tuples of 4 MiB, and the queue.
At 15 Mbit/s, a copy of 80 MiB that needs 45 s has not ended after 90 s.

See journal/bugs/slow-copy-repeats-data.md.
"""

import os
import time
from pathlib import Path

from cluster_support import Cluster, run_scenario, run_shell, wait_until

import tuplelog

THROTTLE_S3 = """
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate {rate} burst 128k quantum 65536
tc qdisc add dev lo parent 1:1 {queue}
tc filter add dev lo parent 1: protocol ip u32 match ip dst 10.77.1.4 flowid 1:1
"""


def check_copy(
    binary: str,
    directory: Path,
    rate: str = "15mbit",
    count: str = "20",
    queue: str = "pfifo limit 1000",
) -> tuple[bool, str]:
    options = ("--tuple-shards", 1, "--chunk-shards", 1)
    cluster = Cluster(binary, directory, 3, *options, racks=["r0", "r0", "r1"]).start_all()
    with tuplelog.open(cluster=cluster.client_file, space="s", name="loader") as process:
        for key in range(int(count)):
            process.put(("result", key, os.urandom(4 << 20)))
    time.sleep(3)
    if rate != "control":
        run_shell(THROTTLE_S3.format(rate=rate, queue=queue))
    cluster.racks["s3"] = "r2"
    cluster.start_servers("s3")
    start_time = time.monotonic()
    # The status has no value while the control shard does not answer.
    is_done = wait_until(lambda: cluster.get_status().get("meets_recovery_deadline"), 90, 1)
    duration = time.monotonic() - start_time
    time.sleep(2)
    copied_bytes = sum(server["copied_bytes"] for server in cluster.get_status()["servers"])
    ratio = copied_bytes / (int(count) * 4 << 20)
    return (
        is_done and ratio < 1.5,
        f"done: {is_done} after {duration:.0f} s; {ratio:.1f} times the data",
    )


run_scenario(check_copy)
