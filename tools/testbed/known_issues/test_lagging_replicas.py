"""A replica that stays behind, and that no other server can take."""

import os
import subprocess

from testbed.cluster import Cluster
from testbed.network import limit_rate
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
