"""After a restore, a handle whose open the backup lacks fails before it writes (REC21).

A `tuple take` waits while all servers are restored from a backup. A new process gets its id. The
command notices the restore and fails, but withdraws its take with a `Revocation`, which `is_write`
in rollback.rs omits. That fences the new process. With `control` the command is killed beforehand.
"""

import signal
import subprocess
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog


def check_restore(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3).start_all()
    cluster.run_command("space", "create", "space").check_returncode()
    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    for name in cluster.names:
        cluster.copy_directory(cluster.get_data_directory(name), directory / f"data/copy-{name}")
    cluster.start_all()
    command = [binary, "--cluster", cluster.client_file, "tuple", "take", "--space", "space"]
    take = subprocess.Popen([*command, "item", "0"])
    assert wait_until(lambda: cluster.get_status().get("waiter_count"), 20)
    take.send_signal(signal.SIGKILL if mode == "control" else signal.SIGSTOP)
    cluster.power_off(*cluster.names)
    for name in cluster.names:
        cluster.copy_directory(directory / f"data/copy-{name}", cluster.get_data_directory(name))
    cluster.start_all()
    process = tuplelog.open(cluster.client_file, "space", "new")
    process.put(("item", 0))
    take.send_signal(signal.SIGCONT)
    take.wait(60)
    try:
        process.put(("item", 0))
    except tuplelog.Error as error:
        return False, f"the put of the new process failed: {error}"
    return True, "the new process continued"


run_scenario(check_restore)
