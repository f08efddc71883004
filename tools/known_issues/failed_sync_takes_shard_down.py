"""A put that is acknowledged after a failed sync and a restart survives a reboot.

One server uses the documented fallback for a file system without direct I/O (on ext4; O_DIRECT
fails with EINVAL). The device fails one write of a put with EIO, so the sync fails and the server
exits. It is started again, the client repeats the put, and further puts follow. Then the server
stops with SIGTERM, and the file system is unmounted and mounted.

`replicated` has three servers, and the error on each, as from a short outage of shared storage.
`control` has the same write error with direct I/O. Requires root, cc and libfuse3.
"""

import signal
import subprocess
import threading
import time
from pathlib import Path

from cluster_support import Cluster, log_event, run_scenario, wait_until
from volatile_disk import VolatileDisk

import tuplelog

PUT_COUNT = 20


def run_failed_sync(binary, directory, *modes):
    if "control" not in modes:
        launcher = directory / "tuplelog"
        subprocess.run(
            [
                "cc",
                f'-DBINARY="{binary}"',
                "-o",
                launcher,
                Path(__file__).with_name("without_direct_io.c"),
            ],
            check=True,
        )
        binary = launcher
    cluster = Cluster(binary, directory, 3 if "replicated" in modes else 1)
    disks = {name: VolatileDisk(directory, name, directory / name, 1024) for name in cluster.names}
    cluster.data_directories = {name: directory / name / "data" for name in cluster.names}
    try:
        return check_puts(cluster.start_all(), disks)
    finally:
        cluster.stop_servers(*cluster.names)
        for disk in disks.values():
            disk.close()


def check_puts(cluster, disks):
    def list_exited_servers():
        return [name for name, process in cluster.processes.items() if process.poll() is not None]

    producer = tuplelog.open(cluster.client_file, "data", "producer", deadline=60)
    for index in range(PUT_COUNT // 2):
        producer.put(("item", 0, index))
    time.sleep(6)
    for name, disk in disks.items():
        disk.fail_next_write_to(max(cluster.get_data_directory(name).glob("store-*/tuple-0/*.log")))
    put = threading.Thread(target=producer.put, args=[("item", 0, PUT_COUNT // 2)])
    put.start()
    assert wait_until(lambda: list_exited_servers() == cluster.names, 20), (
        "a server survives the write error"
    )
    assert put.is_alive()
    log_event("s0 has exited: " + cluster.read_log("s0").splitlines()[-1])
    cluster.stop_servers(*cluster.names)
    cluster.start_servers(*cluster.names)
    put.join()
    try:
        for index in range(PUT_COUNT // 2 + 1, PUT_COUNT):
            producer.put(("item", 0, index))
    except tuplelog.UnavailableError as error:
        return False, f"after the restart: {error}; {cluster.read_log('s0').splitlines()[-1]}"
    producer.finish()
    log_event(f"all {PUT_COUNT} puts are acknowledged")

    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    for disk in disks.values():
        disk.remount()
    cluster.start_servers(*cluster.names)
    wait_until(lambda: list_exited_servers() or cluster.get_status().get("healthy"), 40, 0.5)
    failure = f"none of {PUT_COUNT} acknowledged tuples is readable after a clean reboot: "
    if names := list_exited_servers():
        return False, failure + cluster.read_log(names[0]).splitlines()[-1]
    try:
        tuples = tuplelog.open(cluster.client_file, "data", "reader", deadline=20).read_all(
            ("item", 0, int)
        )
    except tuplelog.UnavailableError as error:
        return False, failure + f"{error}; " + str(
            [line for line in cluster.read_log("s0").splitlines() if "retiring" in line][:1]
        )
    return len(tuples) == PUT_COUNT, f"{len(tuples)} of {PUT_COUNT} acknowledged tuples remain"


run_scenario(run_failed_sync)
