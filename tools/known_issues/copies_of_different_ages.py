"""A process does not finish without its acknowledged puts after a restore from copies of different
ages.

Each of two servers has the only replica of some tuple shards. One after the other is restored from
a live snapshot while a handle is open, and the rollback markers and the rendezvous directory are
deleted. The handle notices only the server of its last call. With `reopen`, a new incarnation
repeats the calls instead. `control` restores both servers from the same backup.
"""

import shutil
import signal
import time

from cluster_support import Cluster, log_event, run_scenario

import tuplelog

KEY_COUNT = 32


def put_items(process, name):
    for index in range(KEY_COUNT):
        process.put((f"key-{index}", name))


def count_lost_items(cluster, name, restored_names, is_reopened):
    """Returns how many puts of the process `name` are missing after its `finish` has succeeded."""
    paths = [cluster.get_data_directory(server) for server in restored_names]
    process = tuplelog.open(cluster.client_file, "data", name)
    # The servers store the history with the last starts.
    time.sleep(3)
    cluster.signal_servers(signal.SIGSTOP, *cluster.names)
    for path in paths:
        cluster.copy_directory(path, f"{path}.old")
    cluster.signal_servers(signal.SIGCONT, *cluster.names)
    put_items(process, name)
    cluster.power_off(*cluster.names)
    for path in paths:
        cluster.copy_directory(f"{path}.old", path)
    shutil.rmtree(cluster.directory / "cluster/rendezvous")
    cluster.start_all()
    try:
        if is_reopened:
            process = tuplelog.open(cluster.client_file, "data", name)
            put_items(process, name)
        process.finish()
    except tuplelog.Error as error:
        log_event(f"restore of {restored_names}: {error}")
        return 0
    with tuplelog.open(cluster.client_file, "data", f"reader-of-{name}") as reader:
        return sum(reader.try_read((f"key-{index}", name)) is None for index in range(KEY_COUNT))


def run_restores(binary, directory, *modes):
    cluster = Cluster(binary, directory, 2).start_all()
    groups = [cluster.names] if "control" in modes else [[name] for name in cluster.names]
    lost_count = sum(
        count_lost_items(cluster, f"producer-{index}", names, "reopen" in modes)
        for index, names in enumerate(groups)
    )
    return lost_count == 0, f"{lost_count} puts of finished processes are missing"


run_scenario(run_restores)
