"""A late agent multiplies the threads of its machine."""

import psutil

from testbed.cluster import Cluster
from testbed.known_issues.workers import LEASE_SECONDS, start_cluster
from testbed.processes import pause_processes
from testbed.waiting import poll_until, wait_until

WORKER_COUNT = 8


def test_late_agent_starts_no_thread_in_every_shim(cluster: Cluster, is_control: bool) -> None:
    space = start_cluster(cluster, f"--agents 1 --slots {WORKER_COUNT}")
    command = ["sh", "-c", "echo $PPID >> shims; exec sleep 600"]
    space.submit_job("-n", str(WORKER_COUNT), "--stream-count", "0", "--", *command)
    wait_until(lambda: len(space.read_lines("shims")) == WORKER_COUNT, 120)
    shims = [psutil.Process(int(pid)) for pid in space.read_lines("shims")]
    wait_until(lambda: any(shim.num_threads() == 1 for shim in shims))
    with pause_processes([] if is_control else [cluster.get_nodes("agent")[0].pid]):
        assert not poll_until(lambda: all(shim.num_threads() > 1 for shim in shims), LEASE_SECONDS)
