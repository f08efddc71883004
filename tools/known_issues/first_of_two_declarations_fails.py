"""Six servers in three racks are stopped and rebooted, and the two of one rack do not return.

The first `node declare-lost` fails after 20 s, because the control shard still waits for the second
server. With `control`, only one server is lost.
"""

import signal
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until


def check_declarations(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    racks = [f"r{index % 3}" for index in range(6)]
    options = ["--tuple-shards", 6, "--chunk-shards", 3]
    cluster = Cluster(binary, directory, 6, *options, racks=racks).start_all()

    def list_control_servers() -> list[str]:
        return cluster.get_status()["shards"][0]["servers"]

    assert wait_until(lambda: len(list_control_servers()) == 5, 30)
    assert cluster.wait_until_healthy()
    voters = set(list_control_servers())
    pair = next(pair for pair in [("s0", "s3"), ("s1", "s4")] if voters.issuperset(pair))
    lost_names = pair[:1] if mode == "control" else pair
    cluster.stop_servers(*cluster.names, signal_number=signal.SIGTERM)
    cluster.power_off(*cluster.names)
    cluster.start_servers(*(name for name in cluster.names if name not in lost_names))
    assert wait_until(lambda: "waits for store" in str(cluster.get_status()), 30)
    results = [cluster.run_command("node", "declare-lost", name) for name in lost_names]
    outcomes = [(result.returncode, result.stderr) for result in results]
    return all(result.returncode == 0 for result in results), str(outcomes)


run_scenario(check_declarations)
