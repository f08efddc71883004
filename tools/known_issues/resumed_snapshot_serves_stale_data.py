"""A server that returns to an earlier state, with its memory, must not serve a taken tuple.

s2 is down. s0 is copied with its rollback markers, which a live snapshot of a virtual machine
includes. s0 and s1 then commit a take. s1 fails, s0 returns to the copy, and s2 starts. `control`
restores only the disk of s0.
"""

from pathlib import Path

from cluster_support import Cluster, run_scenario

import tuplelog


def run_resume(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3, "--tuple-shards", 1, "--chunk-shards", 1).start_all()
    with tuplelog.open(cluster.client_file, "data", "producer") as producer:
        producer.put(("item",))
    disk, markers = cluster.get_data_directory("s0"), cluster.get_marker_directory("s0")
    cluster.stop_servers("s2")
    cluster.stop_servers("s0")
    cluster.copy_directory(disk, directory / "disk")
    # A snapshot keeps the inodes and the links, by which the server recognizes a copy. The next
    # start replaces the marker files, so a hard link also keeps their contents.
    links = {path: markers / path.name for path in markers.glob("*/*") if not path.is_symlink()}
    for path, link in links.items():
        link.hardlink_to(path)
    cluster.start_servers("s0")
    with tuplelog.open(cluster.client_file, "data", "taker") as taker:
        taker.take(("item",))
    cluster.stop_servers("s0", "s1")
    cluster.copy_directory(directory / "disk", disk)
    for path, link in links.items():
        link.replace(path)
    if mode == "control":
        cluster.power_off("s0")
    cluster.start_servers("s0", "s2")
    try:
        found = tuplelog.open(cluster.client_file, "data", "late", deadline=15).try_take(("item",))
    except tuplelog.UnavailableError:
        return True, "the shards block without s1"
    return found is None, f"a second process takes {found}"


run_scenario(run_resume)
