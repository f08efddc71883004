"""Shards that block until an operator acts, although the loss is within their redundancy."""

import collections
import time

import pytest

from testbed.network import run_shell
from testbed.processes import kill_processes
from testbed.regressions.test_blocked_shards import RECOVERY_TIMEOUT_SECONDS, Servers, servers

__all__ = ["servers"]


def test_five_voters_without_a_spare_serve_after_a_rack_loss_and_a_reboot(
    servers: Servers, is_control: bool
) -> None:
    """The lost rack has two of the five servers, or one in the control."""
    servers.initialize_cluster(5)
    for index in range(5):
        servers.add_server(rack=f"rack-{index % 3}")
    servers.wait_until_healthy()
    if len(servers.cluster.get_status()["shards"][0]["servers"]) != 5:
        pytest.skip("control-0 has fewer than 5 voters")
    rack, _ = collections.Counter(node.rack for node in servers.nodes).most_common()[-is_control]
    kill_processes(node.pid for node in servers.nodes if node.rack == rack)
    # A data shard excludes a peer after 3 s of silence.
    time.sleep(10)
    servers.reboot_server(1)
    assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS)


def test_shards_serve_after_a_disk_dies_while_one_of_three_racks_is_down(
    servers: Servers, is_control: bool
) -> None:
    """The control has four racks."""
    rack_count = 4 if is_control else 3
    servers.initialize_cluster(2 * rack_count, "--repair-delay", "5s")
    for index in range(2 * rack_count):
        servers.add_server(rack=f"rack-{index % rack_count}")
    servers.wait_until_healthy()
    kill_processes(node.pid for node in servers.nodes if node.rack == "rack-0")
    # A repair ends after about 10 s.
    time.sleep(20)
    servers.kill_server(1)
    assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS)


def test_majority_serves_after_a_reboot_beside_a_full_disk(
    servers: Servers, is_control: bool
) -> None:
    """Another program fills the disk of the first server, except in the control."""
    servers.start_three_servers(has_volumes=True)
    if not is_control:
        path = servers.volumes[0] / "filler"
        run_shell(f"for _ in 1 2; do ! cat /dev/zero >> {path} 2>/dev/null; sync -f {path}; done")
    servers.require_puts(300, 200_000)
    # A voter whose writes stall is excluded after about 8 s.
    time.sleep(12)
    servers.reboot_server(1)
    assert servers.put_tuples(RECOVERY_TIMEOUT_SECONDS, 50, 200_000)
