"""One replica has a slow uplink, and the others are healthy."""

import os

import pytest

from testbed.cluster import Cluster
from testbed.regressions.test_overload import cap_links, start_cluster


@pytest.mark.parametrize(("tuple_count", "tuple_bytes"), [(30, 4_000_000), (7500, 16_000)])
def test_replay_leaves_a_replica_with_a_slow_uplink(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tuple_count: int, tuple_bytes: int
) -> None:
    """Its third of the 120 MB would take 80 s."""
    space, payload = (
        start_cluster(cluster, monkeypatch, cache_size="512MiB"),
        os.urandom(tuple_bytes),
    )
    with space.open("producer") as process:
        process.put_many([("field", key, payload) for key in range(tuple_count)])

    def read_fields() -> None:
        process = space.open("reader", deadline=120)
        fields = process.read_all(("field", int, bytes))
        assert [field[2] for field in fields] == [payload] * tuple_count
        process.close()

    read_fields()
    with cap_links([cluster.get_nodes("server")[0].ip], "4mbit", "src") as sum_bytes:
        read_fields()
        assert sum_bytes() < 25e6
