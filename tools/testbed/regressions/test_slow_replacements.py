"""A new replica that never catches up on a slow server moves on to a healthy one."""

from typing import Any

import pytest

from testbed.cluster import Cluster
from testbed.network import run_shell
from testbed.processes import kill_processes
from testbed.regressions.test_lagging_replicas import put_continuously
from testbed.regressions.test_overload import cap_links, count_log_lines
from testbed.space import Space
from testbed.waiting import poll_until, wait_until


@pytest.mark.parametrize("cause", ["loss", "drain", "lag"])
def test_new_replica_that_stays_behind_is_replaced(cluster: Cluster, cause: str) -> None:
    """Of the two servers without the shard, only the one that the planner chooses stays slow."""
    options = "--servers 5 --racks 5 --tuple-shards 1 --chunk-shards 1 --checkpoint-shards 1"
    cluster.start(*options.split(), "--repair-delay", "5s", "--", "--threads", "2")
    cluster.wait_until_healthy()
    servers = {own.name: own for own in cluster.get_nodes("server")}

    def get_shard() -> Any:
        return next(own for own in cluster.get_status()["shards"] if own["name"] == "tuple-0")

    def list_new_members() -> list[str]:
        return [name for name in get_shard()["servers"] if name in spare_names]

    def is_replaced() -> bool:
        shard = get_shard()
        return old_name not in shard["servers"] and shard["current_replica_count"] >= 3

    first = get_shard()
    old_name = next(name for name in first["servers"] if name != first["leader"])
    spare_names = [name for name in servers if name not in first["servers"]]
    slow_names = [*spare_names, old_name] if cause == "lag" else spare_names
    with (
        cap_links([servers[name].ip for name in slow_names], "8mbit"),
        put_continuously(Space(cluster, "lag")),
    ):
        wait_until(lambda: cluster.get_status()["tuple_count"] > 1000, 60)
        if cause == "loss":
            kill_processes([servers[old_name].pid])
        elif cause == "drain":
            cluster.run_checked("node", "drain", old_name)
        new_names = wait_until(list_new_members, 90)
        for number, name in enumerate(spare_names, 1):
            if name != new_names[0]:
                run_shell(f"tc class change dev lo classid 1:{number} htb rate 10gbit quantum 1500")
        assert poll_until(is_replaced, 60, 1), (
            f"{get_shard()['servers']} after {count_log_lines(cluster, 'stays behind')} warnings "
            f"of lag: {cluster.get_status()['problems']}"
        )
