"""A sole replica that is restored from a disk snapshot must not serve a tuple that was taken.

The snapshot is made while the server runs. The machine is then lost with its rollback markers, and
the snapshot starts on another. With `control`, the server has restarted since the snapshot.
"""

import signal
from pathlib import Path

from cluster_support import Cluster, run_scenario

import tuplelog


def run_restore(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 1).start_all()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put(("item",))
    cluster.signal_servers(signal.SIGSTOP, "s0")
    cluster.copy_directory(cluster.get_data_directory("s0"), directory / "snapshot")
    cluster.signal_servers(signal.SIGCONT, "s0")
    if mode == "control":
        cluster.stop_servers("s0")
        cluster.start_all()
    with tuplelog.open(cluster.client_file, "data", "taker") as taker:
        taker.take(("item",))
    cluster.power_off("s0")
    cluster.copy_directory(directory / "snapshot", cluster.get_data_directory("s0"))
    cluster.start_servers("s0")
    try:
        found = tuplelog.open(cluster.client_file, "data", "late", deadline=15).try_take(("item",))
    except tuplelog.UnavailableError:
        return True, f"s0 does not serve: {cluster.read_log('s0').splitlines()[-1]}"
    return found is None, f"a second process takes {found}"


run_scenario(run_restore)
