"""The data directory of a seed must start on another host, while another seed stays.

s0 and s1 are seeds. The host of s1 fails, and its disk is started on another host. `control`
moves s2, which is no seed.
"""

import signal

from cluster_support import Cluster, log_event, run_scenario


def run_move(binary, directory, *modes):
    seeds = ["--seed", "10.77.1.1:7000", "--seed", "10.77.1.2:7000"]
    cluster = Cluster(binary, directory, 3, *seeds, "--tuple-shards", 1, "--chunk-shards", 1)
    cluster.port = 7000
    cluster.start_all()
    name = "s2" if "control" in modes else "s1"
    cluster.stop_servers(name, signal_number=signal.SIGTERM)
    cluster.power_off(name)
    cluster.get_address = lambda _: "10.77.1.50"
    cluster.start_servers(name)
    try:
        status = cluster.processes[name].wait(10)
    except Exception:
        is_healthy = bool(cluster.wait_until_healthy(40))
        return is_healthy, f"{name} runs at its new address; healthy: {is_healthy}"
    log_event(cluster.read_log(name).splitlines()[-1])
    return False, f"{name} exits with {status} at its new address"


run_scenario(run_move)
