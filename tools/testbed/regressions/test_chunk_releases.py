"""A chunk shard that does not answer delays only the freeing of its own chunks."""

import itertools

from testbed.cluster import Cluster
from testbed.space import Space
from testbed.waiting import wait_until

TUPLE_COUNT = 100


def test_chunks_are_freed_while_another_chunk_shard_has_no_majority(cluster: Cluster) -> None:
    options = "--servers 5 --tuple-shards 1 --checkpoint-shards 1 --chunk-shards 30"
    cluster.start(*options.split(), "--", "--threads", "2")
    cluster.wait_until_healthy()
    members = {own["name"]: set(own["servers"]) for own in cluster.get_status()["shards"]}
    servers = {own.name: own for own in cluster.get_nodes("server")}
    pairs = [set(pair) for pair in itertools.combinations(servers, 2)]
    lost_names = max(
        (own for own in pairs if not (own < members["tuple-0"] or own < members["checkpoint-0"])),
        key=lambda pair: sum(pair < own for own in members.values()),
    )

    def count_reachable_chunks() -> int:
        """Returns -1 while a chunk shard that has a majority does not answer."""
        shards = [own for own in cluster.get_status()["shards"] if own["name"].startswith("chunk")]
        rows = [own["statistics"] for own in shards if not lost_names < members[own["name"]]]
        return sum(row["chunk_count"] for row in rows) if rows and all(rows) else -1

    space = Space(cluster, "releases")
    with space.open("producer") as producer:
        producer.put_many([("field", bytes(100_000))] * 2 * TUPLE_COUNT)
    with space.open("first", deadline=120) as first, space.open("second", deadline=120) as second:
        for process in [first, second] * TUPLE_COUNT:
            process.take(("field", bytes))
        chunk_count = wait_until(lambda: max(count_reachable_chunks(), 0))
        for name in lost_names:
            servers[name].kill_machine()
        # The releases of `first` then wait for the shards that have lost two replicas.
        first.checkpoint(b"", wait=True)
        wait_until(lambda: 0 < count_reachable_chunks() < chunk_count)
        second.checkpoint(b"", wait=True)
        wait_until(lambda: count_reachable_chunks() == 0)
