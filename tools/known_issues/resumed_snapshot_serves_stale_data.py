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
    paths = {"disk": cluster.get_data_directory("s0"), "memory": cluster.get_marker_directory("s0")}
    cluster.stop_servers("s2")
    cluster.stop_servers("s0")
    for name, path in paths.items():
        cluster.copy_directory(path, directory / name)
    cluster.start_servers("s0")
    with tuplelog.open(cluster.client_file, "data", "taker") as taker:
        taker.take(("item",))
    cluster.stop_servers("s0", "s1")
    cluster.copy_directory(directory / "disk", paths["disk"])
    # A snapshot keeps the change times of the links, by which the server recognizes a copy.
    for path in (directory / "memory").glob("*/*"):
        if not path.is_symlink():
            (paths["memory"] / path.parent.name / path.name).write_bytes(path.read_bytes())
    if mode == "control":
        cluster.power_off("s0")
    cluster.start_servers("s0", "s2")
    try:
        found = tuplelog.open(cluster.client_file, "data", "late", deadline=15).try_take(("item",))
    except tuplelog.UnavailableError:
        return True, "the shards block without s1"
    return found is None, f"a second process takes {found}"


run_scenario(run_resume)
