"""One unreadable block in the last segment of one log must not stop the whole server.

The block fails with EIO, as a bad sector does. `control` overwrites it with zeros.
Needs a C compiler.
"""

import os
import subprocess
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until


def run_start(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    library, source = directory / "block.so", Path(__file__).with_name("unreadable_block.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster = Cluster(binary, directory, 3, "--tuple-shards", 1, "--chunk-shards", 1).start_all()
    cluster.stop_servers("s0")
    segment = max(cluster.get_data_directory("s0").resolve().glob("store-*/tuple-0/*.log"))
    if mode == "control":
        with segment.open("r+b") as file:
            file.write(bytes(4096))
    else:
        os.environ.update(LD_PRELOAD=str(library), UNREADABLE_FILE=str(segment))
    cluster.start_servers("s0")
    if wait_until(lambda: cluster.processes["s0"].poll() is not None, 10):
        return False, f"s0 exits: {cluster.read_log('s0').splitlines()[-1]}"
    is_healthy = bool(cluster.wait_until_healthy(60))
    return is_healthy, f"s0 runs; healthy: {is_healthy}"


run_scenario(run_start)
