"""A cluster with seeds starts to serve once `--servers` servers run.

s1 runs for 3 s before s2 is installed, and then gets an empty directory, as after a wrong
--data-dir. `control` keeps its directory. With `spare`, a fourth server runs instead, and dies.
"""

import time

from cluster_support import Cluster, log_event, run_scenario, wait_until


def run_founding(binary, directory, *modes):
    cluster = Cluster(binary, directory, 3, "--seed", "10.77.1.1:7000")
    cluster.port = 7000
    name = "s3" if "spare" in modes else "s1"
    cluster.start_servers("s0")
    assert wait_until(lambda: "serving" in cluster.read_log("s0"), 30)
    cluster.start_servers(name)
    assert wait_until(lambda: "serving" in cluster.read_log(name), 30)
    time.sleep(3)
    cluster.stop_servers(name)
    if "control" not in modes:
        cluster.erase_disk(name)
    cluster.start_servers("s1", "s2")
    is_healthy = bool(cluster.wait_until_healthy(75))
    log_event(cluster.read_log("s0").splitlines()[-1])
    return is_healthy, f"healthy within 75 s, with all 3 servers running: {is_healthy}"


run_scenario(run_founding)
