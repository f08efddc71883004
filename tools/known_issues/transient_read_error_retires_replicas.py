"""A read outage during a start changes no stored byte, so it must lose no tuple.

Three servers start while reads of their snapshots fail with EIO, as on a shared file system with
an outage. The outage ends after 5 s, and the servers are restarted. `control` has no outage.
With `tuple`, only the snapshots of the tuple log fail. Needs a C compiler.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from cluster_support import Cluster, log_event, run_scenario

import tuplelog


def run_outage(binary, directory, *modes):
    library, flag = directory / "failing_reads.so", directory / "outage"
    source = Path(__file__).with_name("failing_reads.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    options = ["--disk-quota", "300MB"]
    shards = ["--tuple-shards", 1, "--chunk-shards", 1]
    cluster = Cluster(binary, directory, 3, *shards, server_options=options).start_all()

    def has_snapshots():
        paths = map(cluster.get_data_directory, cluster.names)
        return all(list(path.glob("store-*/tuple-*/*.snapshot")) for path in paths)

    tuple_count = 0
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        while not has_snapshots():
            assert tuple_count < 25000, "no snapshot was written"
            producer.put_many([("item", tuple_count + i, bytes(4000)) for i in range(100)])
            tuple_count += 100
    time.sleep(3)
    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    part = "/tuple-0/0000000001-1.snapshot" if "tuple" in modes else ".snapshot"
    os.environ.update(LD_PRELOAD=str(library), OUTAGE_FLAG_FILE=str(flag), FAILING_PATH_PART=part)
    if "control" not in modes:
        flag.touch()
    cluster.start_servers(*cluster.names)
    time.sleep(5)
    flag.unlink(missing_ok=True)
    del os.environ["LD_PRELOAD"]
    log_event(f"exit statuses: {[server.poll() for server in cluster.processes.values()]}")
    log_event("\n".join(line[:260] for line in cluster.read_log("s0").splitlines()[-8:]))
    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    cluster.start_servers(*cluster.names)
    cluster.wait_until_healthy(30)
    log_event(f"problems: {cluster.get_status().get('problems')}")
    snapshots = [path.parent.name for path in directory.glob("data/*/store-*/*/*.snapshot")]
    log_event(f"logs with a snapshot file: {snapshots}")
    try:
        reader = tuplelog.open(cluster.client_file, "data", "reader", deadline=15)
        last = reader.try_read(("item", tuple_count - 1, bytes))
    except tuplelog.Error as error:
        return False, f"{tuple_count} tuples are unreachable after the outage: {error}"
    return last is not None, f"the last of {tuple_count} tuples is found: {last is not None}"


run_scenario(run_outage)
