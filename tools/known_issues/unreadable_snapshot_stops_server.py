"""One unreadable block in the snapshot of one replica must cost only that replica.

The block fails with EIO, as a bad sector does. The control overwrites the same block with zeros.
Needs a C compiler.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog


def run_test(binary, directory, mode=None):
    library = directory / "unreadable_block.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("unreadable_block.c")],
        check=True,
    )
    cluster = Cluster(binary, directory, 3, server_options=["--disk-quota", "300MB"]).start_all()

    def list_snapshots():
        return sorted(cluster.get_data_directory("s0").resolve().glob("store-*/tuple-*/*.snapshot"))

    with tuplelog.open(cluster.client_file, "test", "producer") as process:
        for batch in range(200):
            process.put_many([("item", batch * 100 + index, bytes(4000)) for index in range(100)])
            if batch > 50 and list_snapshots():
                break
    assert wait_until(list_snapshots, 20), "no tuple snapshot was written"
    time.sleep(3)
    cluster.stop_servers("s0", signal_number=signal.SIGTERM)
    snapshot = list_snapshots()[-1]
    if mode == "control":
        with open(snapshot, "r+b") as file:
            file.write(bytes(4096))
    else:
        os.environ.update(LD_PRELOAD=str(library), UNREADABLE_FILE=str(snapshot))
    for _ in range(3):
        cluster.stop_servers("s0")
        cluster.start_servers("s0")
        if not wait_until(lambda: cluster.processes["s0"].poll() is not None, 10):
            break
    else:
        status = cluster.run_command("status").stdout.splitlines()
        print(*status[:2], sep="\n")
        return (
            False,
            (
                "s0 exits at each of 3 starts, with all its replicas:"
                f" {cluster.read_log('s0').splitlines()[-1]}"
            ),
        )
    if not cluster.wait_until_healthy(120):
        return False, "the cluster is not healthy 120 s after the restart of s0"
    return True, f"s0 serves, and the cluster is healthy again after damage to {snapshot.name}"


run_scenario(run_test)
