"""Shards that block until an operator acts, although the loss is within their redundancy."""

import collections
import time
from pathlib import Path

import pytest

from testbed.network import run_shell
from testbed.processes import is_running, kill_processes
from testbed.regressions.test_blocked_shards import RECOVERY_TIMEOUT_SECONDS, Servers, servers
from testbed.waiting import poll_until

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


def test_sole_server_starts_while_the_rendezvous_directory_has_no_inodes(
    servers: Servers, is_control: bool
) -> None:
    servers.initialize_cluster(1)
    path = servers.cluster.directory / "rendezvous"
    run_shell(f"""
        cp -a {path} {path}.copy; mount -t tmpfs -o nr_inodes=500,mode=700 none {path}
        cp -aT {path}.copy {path}
    """)
    servers.volumes.append(path)
    servers.add_server()
    servers.wait_until_healthy()
    servers.kill_server(0)
    if not is_control:
        run_shell(f"cd {path}; ! touch $(seq -f filler-%g 500) 2>/dev/null")
    assert restart_first_server(servers)


def test_server_starts_while_shared_memory_is_full(servers: Servers, is_control: bool) -> None:
    """The test has its own `/dev/shm`."""
    run_shell("mount -t tmpfs -o size=8m tmpfs /dev/shm")
    servers.volumes.append(Path("/dev/shm"))
    servers.start_three_servers(has_volumes=False)
    servers.kill_server(0)
    servers.nodes[0].remove_rollback_markers()
    if not is_control:
        run_shell("! head -c 9M /dev/zero > /dev/shm/filler 2>/dev/null")
    assert restart_first_server(servers)


def restart_first_server(servers: Servers) -> bool:
    """Returns whether the cluster becomes healthy, and the server still runs."""
    servers.start_server(0)

    def has_exited() -> bool:
        return not is_running(servers.nodes[0].pid)

    # Without its only server, `status` would wait for its own timeout.
    poll_until(has_exited, 3)
    return poll_until(lambda: has_exited() or servers.is_healthy(), 60) and not has_exited()
