"""`status` does not say that a shard in a joint change depends on one rack.

With `control`, nothing is drained.
"""

import time
from pathlib import Path

from cluster_support import Cluster, run_scenario


def run_test(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 6, racks=["r0", "r1", "r2"] * 2).start_all()
    time.sleep(8)
    samples = []
    for action in ["drain", "activate"] * 3:
        if mode != "control":
            cluster.run_command("node", action, "s0").check_returncode()
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            samples.append("no majority" in str(cluster.get_status()["racks"]))
            time.sleep(0.05)
    return not any(
        samples
    ), f"{sum(samples)} of {len(samples)} samples say that a rack has a majority"


run_scenario(run_test)
