"""A restored server must not form a majority with a lagging one, and serve a tuple that was taken.

Its data and its rollback markers are copied while it runs. The markers are written back in place
before its next start. With `control`, the server has restarted since the copy. With `legacy`
it has too, but the copied markers lack their inode number, like those from before 0.6.0.
"""

import signal
from pathlib import Path

from cluster_support import Cluster, run_scenario

import tuplelog

INODE_NUMBER_BYTES = 8


def run_restore(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3).start_all()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put(("item",))
    cluster.signal_servers(signal.SIGSTOP, "s0")
    cluster.copy_directory(cluster.get_data_directory("s0"), directory / "snapshot")
    paths = cluster.get_marker_directory("s0").rglob("*")
    markers = {path: path.read_bytes() for path in paths if path.is_file()}
    assert markers, "s0 has no rollback markers"
    cluster.stop_servers("s2")
    cluster.signal_servers(signal.SIGCONT, "s0")
    if mode == "legacy":
        markers = {path: contents[:-INODE_NUMBER_BYTES] for path, contents in markers.items()}
    if mode in ("control", "legacy"):
        cluster.stop_servers("s0")
        cluster.start_servers("s0")
    with tuplelog.open(cluster.client_file, "data", "taker") as taker:
        taker.take(("item",))
    cluster.stop_servers("s0", "s1")
    cluster.copy_directory(directory / "snapshot", cluster.get_data_directory("s0"))
    for path, contents in markers.items():
        path.write_bytes(contents)
    cluster.start_servers("s0", "s2")
    try:
        found = tuplelog.open(cluster.client_file, "data", "late", deadline=20).try_take(("item",))
    except tuplelog.UnavailableError:
        return True, f"s0 does not serve: {cluster.read_log('s0').splitlines()[-1]}"
    return found is None, f"a second process takes {found}"


run_scenario(run_restore)
