"""Replicas that are behind their leaders."""

import os
import subprocess
import time

from testbed.cluster import Cluster
from testbed.network import limit_rate
from testbed.regressions.test_lagging_replicas import put_continuously
from testbed.regressions.test_overload import cap_links
from testbed.space import Space
from testbed.waiting import poll_until


def test_three_servers_with_a_slow_link_survive_a_loss_in_time(
    cluster: Cluster, is_control: bool
) -> None:
    """A follower receives 2 Mbit/s while 32 MB are put. Then the other follower is lost."""
    cluster.start("--tuple-shards", "1", "--", "--threads", "2")
    cluster.wait_until_healthy()
    leader = next(
        own["leader"] for own in cluster.get_status()["shards"] if own["name"] == "tuple-0"
    )
    slow, lost = (own for own in cluster.get_nodes("server") if own.name != leader)
    with limit_rate("dst", [] if is_control else [slow.ip], "2mbit", "bfifo limit 128kb"):
        with Space(cluster, "lag").open(deadline=120) as process:
            process.put_many([("field", key, os.urandom(16_000)) for key in range(2000)])
        lost.kill_machine()
        command = [cluster.executable, "tuple", "put", "--space", "lag", "result"]
        put = subprocess.Popen(command, env=cluster.get_environment())
        assert poll_until(lambda: put.poll() == 0, 60)


def test_link_that_is_slow_for_15_s_moves_no_replica(cluster: Cluster, is_control: bool) -> None:
    """In the control, it is slow for 3 s."""
    cluster.start("--servers", "4", "--", "--threads", "2")
    cluster.wait_until_healthy()
    control = cluster.get_status()["shards"][0]
    slow = next(own for own in cluster.get_nodes("server") if own.name not in control["servers"])

    def list_shards() -> set[str]:
        shards = cluster.get_status()["shards"]
        return {shard["name"] for shard in shards if slow.name in shard["servers"]}

    first_shards = list_shards()
    with cap_links([slow.ip], "8mbit"), put_continuously(Space(cluster, "lag")):
        time.sleep(3 if is_control else 15)
    assert not poll_until(lambda: first_shards - list_shards(), 10, 0.5)
