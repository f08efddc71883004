"""Known issues of slow and lossy links between servers."""

import pytest

from testbed.cluster import Cluster
from testbed.regressions.test_overload import completes_before_tcp_timeout, start_cluster


def test_leader_that_sends_no_large_packets_is_replaced_promptly(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_control: bool
) -> None:
    start_cluster(cluster, monkeypatch)
    assert completes_before_tcp_timeout(cluster, "daddr" if is_control else "saddr")
