"""`status` reports nothing as healthy that it could not inspect."""

from testbed.cluster import Cluster
from testbed.network import limit_rate
from testbed.space import SERVER_OPTIONS, Space


def test_failed_job_is_not_hidden_by_a_listing_that_times_out(cluster: Cluster) -> None:
    cluster.start("--servers", "1", "--agents", "1", "--", *SERVER_OPTIONS)
    Space(cluster, "failed").run_job("--max-failures=1", "--", "false")
    # Long names make one page of the listing take longer than the timeout.
    space = Space(cluster, "s" * 120)
    space.submit_job("-n2000", "--name", "n" * 120, "--stream-count=0", "--", "sleep", "1000")
    space.control_job("suspend", "--timeout=0")
    with limit_rate("src", [node.ip for node in cluster.get_nodes("server")], "400kbit", "pfifo"):
        status = cluster.query_json("status")
    assert not status["healthy"]
