"""Calls that the network delays, or that reach only some of their shards."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import tuplelog
from testbed.cluster import Cluster
from testbed.network import drop_packets, limit_rate, select_link
from testbed.processes import kill_processes, pause_processes, send_signal, throttle_process
from testbed.space import MIB, Space, create_block, create_command, expect_error, fork_client
from testbed.waiting import poll_until, wait_until

#: The source address of a client without `TUPLELOG_SOURCE_IP`.
CLIENT_IP = "127.0.0.1"
#: More data packets than an `open` sends.
OPEN_PACKET_COUNT = 24


def test_exchange(space: Space) -> None:
    def run_program(process: tuplelog.Process) -> list[Any]:
        process.put_many([("in", 1, 10), ("in", 1, 11), ("other", 5, 50)])
        templates: list[Any] = [
            ("other", int, int),
            ("in", 1, int),
            ("own", 2, bytes),
            ("in", 1, int),
        ]
        results = process.put_and_take_each([own, ("out", 3, 30)], templates)
        assert process.sequence == 3, process.sequence
        assert process.put_and_take_each([], []) == []
        assert process.put_and_take_each([("out", 4, 40)], []) == []
        results += process.put_and_take_each([], [("out", 4, int)])
        assert process.sequence == 5, process.sequence
        return results + process.put_and_take_each(batch, [(*row[:2], int) for row in batch])

    own, batch = ("own", 2, os.urandom(MIB)), [("batch", key, key) for key in range(5000)]
    expected = [("other", 5, 50), ("in", 1, 10), own, ("in", 1, 11), ("out", 4, 40), *batch]
    process = space.open()
    for tuples, templates in (([("bad", 1, 1)], [()]), ([("bad", 1, 1), ()], [("in", 1, int)])):
        with expect_error(ValueError):
            process.put_and_take_each(tuples, templates)
    assert run_program(process) == expected
    process.close()
    with expect_error(tuplelog.DivergenceError), space.open() as process:
        process.put_many([("in", 1, 10), ("in", 1, 11), ("other", 5, 50)])
        process.put_and_take_each([own, ("out", 3, 31)], [("in", 1, int), ("in", 1, int)])
    with space.open() as process:
        assert run_program(process) == expected
    assert space.read_all((str, int, tuplelog.ANY)) == [("out", 3, 30)]


def wait_for_leadership(space: Space, server_name: str) -> None:
    """A restarted server leads nothing at first, so its failure would interrupt no call."""

    def is_leading() -> bool:
        shards = space.cluster.get_status()["shards"]
        return sum(shard.get("leader") == server_name for shard in shards) >= len(shards) // 3

    assert poll_until(is_leading, 30), f"{server_name} leads less than a third of the shards"


def interrupt_call(
    space: Space, server_index: int, name: str, call: Callable[[tuplelog.Process], object]
) -> None:
    """Kills the process `name` within `call(process)`, whose requests to one server are lost."""
    marker = space.cluster.directory / f"{space.name}-{name}"

    def run_client() -> None:
        process = space.open(name)
        # Connects to every server, so that no request of `call` waits for a handshake.
        process.read_all((str,))
        marker.touch()
        signal.raise_signal(signal.SIGSTOP)
        call(process)
        signal.pause()

    server = space.cluster.get_nodes("server")[server_index]
    space.cluster.wait_until_healthy()
    wait_for_leadership(space, server.name)
    with fork_client(run_client) as pid:
        assert poll_until(marker.exists, 30), f"{name} did not open"
        time.sleep(0.2)
        send_signal([server.pid], signal.SIGSTOP)
        send_signal([pid], signal.SIGCONT)
        time.sleep(0.2)
    kill_processes([server.pid])
    space.cluster.start()


def test_partial_exchange(space: Space) -> None:
    """The take commits and a put is lost, unless the failed server leads the shard of the take."""
    partial_count = 0
    for index in range(9):
        tuples = [(f"out{index}", key, key) for key in range(100)]
        template, incoming = ("in", 0, int), ("in", 0, index)
        with space.open(f"peer-{index}") as peer:
            peer.put(incoming)

        def exchange(process: tuplelog.Process) -> list[Any]:
            return process.put_and_take_each(tuples, [template])  # noqa: B023

        interrupt_call(space, index % 3, f"rank-{index}", exchange)
        is_partial = len(space.read_all((f"out{index}", int, int))) < len(tuples)
        partial_count += is_partial and not space.read_all(template)
        with space.open(f"rank-{index}") as process:
            process.read_all((str,))
            assert exchange(process) == [incoming]
        assert space.read_all((f"out{index}", int, int)) == tuples
        assert space.read_all(template) == []
    assert partial_count > 0, "no exchange had its determinant and lacked a put"


def test_interrupted_put(space: Space) -> None:
    """A replay completes the put and leaks nothing. A cancelled put leaks until `space delete`."""
    blocks = [create_block(index, 40_000) for index in range(60)]
    template = ("block", int, bytes)
    space.wait_for_counter("chunk_count", 0)
    interrupt_call(space, 0, "replayed", lambda process: process.put_many(blocks))
    space.cluster.wait_until_healthy()
    counts = space.cluster.get_status()["chunk_count"], len(space.read_all(template))
    assert counts[0] > counts[1], f"the put was not interrupted; (chunks, tuples) is {counts}"
    with space.open("replayed") as process:
        process.read_all((str,))
        process.put_many(blocks)
        assert process.take_each([(*block[:2], bytes) for block in blocks]) == blocks
    space.wait_for_counter("chunk_count", 0)

    interrupt_call(space, 1, "cancelled", lambda process: process.put_many(blocks))
    space.cluster.run_checked("process", "finish", "--space", space.name, "cancelled")
    space.wait_for_counter("session_count", 0)
    assert set(space.read_all(template)) <= set(blocks)
    assert space.cluster.get_status()["chunk_count"] <= len(blocks)
    space.cluster.run_checked("space", "delete", space.name, "--force")
    space.wait_for_counter("chunk_count", 0)


def test_slow_link(space: Space) -> None:
    """The link of the client to each server in turn loses 10% of its packets."""
    for server in space.cluster.get_nodes("server"):
        selectors = select_link(CLIENT_IP, server.ip)
        blocks = [create_block(index, 40_000 if index % 8 == 0 else 100) for index in range(24)]
        with (
            drop_packets(*(f"{selector} numgen random mod 100 < 10" for selector in selectors)),
            space.open(server.name) as process,
        ):
            for block in blocks:
                process.put(block)
            for block in blocks:
                assert process.try_take((*block[:2], bytes)) == block
        assert space.read_all(("block", int, bytes)) == []


def measure_sent_bytes(ips: list[str], seconds: float) -> list[int]:
    """Returns the bytes that the client sends to each of `ips` in the next `seconds`."""
    rules = "".join(f"ip saddr {CLIENT_IP} ip daddr {ip} counter; " for ip in ips)
    table = f"table ip traffic {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    subprocess.run(["nft", table], check=True)
    time.sleep(seconds)
    listing = subprocess.check_output(["nft", "list table ip traffic"], text=True)
    subprocess.run(["nft", "delete table ip traffic"], check=True)
    return [int(count) for count in re.findall(r"bytes (\d+)", listing)]


def test_forwarding(space: Space) -> None:
    """While calls for a slow server are forwarded, each other server hangs and then dies."""

    def is_forwarding() -> bool:
        byte_counts = measure_sent_bytes([node.ip for node in (slow, *others)], 1)
        return byte_counts[0] < sum(byte_counts) / 10

    def put_and_take(rank: int) -> None:
        with space.open(f"client-{rank}") as process:
            for index in itertools.takewhile(lambda _: not is_done, itertools.count(rank, 16)):
                process.put(block := create_block(index, 8000))
                assert process.try_take((*block[:2], bytes)) == block, f"block {index} differs"

    (slow, *others), is_done = space.cluster.get_nodes("server"), False
    space.cluster.wait_until_healthy()
    wait_for_leadership(space, slow.name)
    with throttle_process(slow.pid), ThreadPoolExecutor(16) as executor:
        results = executor.map(put_and_take, range(16))
        try:
            for server in others:
                assert poll_until(is_forwarding, 30), f"the calls for {slow.name} are not forwarded"
                with pause_processes([server.pid]):
                    time.sleep(0.6)
                kill_processes([server.pid])
                space.cluster.start()
                # The cluster is not healthy meanwhile, because it evicts the slow server.
                wait_for_leadership(space, server.name)
        finally:
            is_done = True
        list(results)
    assert space.read_all(("block", int, bytes)) == []


def test_blocked_take(space: Space) -> None:
    """Each take has a deadline of 5 s, and is blocked for several times that."""
    takers = [space.open(f"taker-{key}", deadline=5) for key in range(24)]
    with ThreadPoolExecutor(len(takers)) as executor:
        keys = range(len(takers))
        results = executor.map(lambda key: takers[key].take(("late", key, int), timeout=90), keys)
        time.sleep(1)
        kill_processes([space.cluster.get_nodes("server")[0].pid])
        time.sleep(2)
        space.cluster.start()
        time.sleep(12)
        expected = [("late", key, key) for key in keys]
        with space.open() as producer:
            producer.put_many(expected)
        assert list(results) == expected


@contextlib.contextmanager
def delay_opens(spaces: list[Space]) -> Iterator[None]:
    """Holds the packets of the client of `spaces[i]` from its i-th on, until the block ends.

    The clients are paused, so only the retransmissions of the kernel arrive afterwards.
    """

    def open_process(space: Space, ip: str) -> None:
        os.environ["TUPLELOG_SOURCE_IP"] = ip
        with space.open():
            signal.pause()

    ips = [f"127.250.0.{index + 1}" for index in range(len(spaces))]
    selectors = [
        f"ip saddr {ip} meta length > 60 numgen inc mod 1000000 >= {index}"
        for index, ip in enumerate(ips)
    ]
    with contextlib.ExitStack() as stack:
        with drop_packets(*selectors):
            clients = zip(spaces, ips, strict=True)
            pids = [stack.enter_context(fork_client(open_process, *client)) for client in clients]
            time.sleep(0.6)
            send_signal(pids, signal.SIGSTOP)
            start_time = time.monotonic()
            yield
        # TCP doubles its retransmission timeout, so the next one is due within the time held.
        time.sleep(time.monotonic() - start_time + 3)


def test_delayed_open(space: Space) -> None:
    """A delayed open does not outlive space delete."""

    def create_spaces(prefix: str) -> list[Space]:
        spaces = [Space(cluster, f"{prefix}-{index}") for index in range(OPEN_PACKET_COUNT)]
        run_space_command("create", spaces)
        return spaces

    def run_space_command(command: str, spaces: list[Space]) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda s: cluster.run_checked("space", command, s.name), spaces))

    def get_open_spaces(spaces: list[Space]) -> list[str]:
        processes = json.loads(cluster.run_checked("process", "list", "--json"))
        return sorted({entry["space"] for entry in processes} & {s.name for s in spaces})

    cluster = space.cluster
    cluster.wait_until_healthy()
    deleted = create_spaces("deleted")
    with delay_opens(deleted):
        open_count = len(get_open_spaces(deleted))
        run_space_command("delete", deleted)
    assert 0 < open_count < len(deleted), f"{open_count} opens were not delayed"
    names = {entry["name"] for entry in json.loads(cluster.run_checked("space", "list", "--json"))}
    assert not names & {s.name for s in deleted}, f"a delayed open created one of {names}"

    reused = create_spaces("reused")
    with delay_opens(reused):
        run_space_command("delete", reused)
        successors = [new_space.open() for new_space in reused]
    for process in successors:
        process.put(("unfenced", 1))
        process.finish()
    run_space_command("delete", reused)


def test_worker_of_deleted_job(space: Space) -> None:
    """Its agent is paused, so the worker survives the deletion and opens in the new space."""
    marker = space.cluster.directory / "worker-pid"
    program = (
        "import os, pathlib, signal, sys, tuplelog\n"
        "path = pathlib.Path(sys.argv[1])\n"
        "path.write_text(str(os.getpid()))\n"
        "signal.raise_signal(signal.SIGSTOP)\n"
        "try:\n"
        "    tuplelog.open().put(('stale', 1))\n"
        "finally:\n"
        "    path.unlink()\n"
    )
    command = [sys.executable, "-c", program, str(marker)]
    space.cluster.run_checked("run", "--detach", "--space", space.name, "--", *command)
    assert poll_until(marker.exists, 30), "the worker did not start"
    time.sleep(0.5)
    with pause_processes([space.cluster.get_nodes("agent")[0].pid]):
        space.cluster.run_checked("space", "delete", space.name, "--force")
        space.cluster.run_checked("run", "--detach", "--space", space.name, "--", "sleep", "600")
        send_signal([int(marker.read_text())], signal.SIGCONT)
        assert poll_until(lambda: not marker.exists(), 30), "the open did not return"
        assert space.read_all(("stale", int)) == []
        arguments = ["process", "list", "--space", space.name, "--json"]
        [worker] = [e for e in json.loads(space.cluster.run_checked(*arguments)) if e["job"]]
        assert not worker["incarnation"], worker


def test_stalled_worker_moves_during_a_partition_of_servers(cluster: Cluster) -> None:
    """Four of seven servers are cut off from the other three, and from one worker machine."""
    program = """
    import os, time, tuplelog
    process = tuplelog.open()
    for step in range(int(process.restored_checkpoint or 0), 10_000):
        # These keys cover every tuple shard.
        for key in range(60):
            process.put((f"{process.name}-{key}", key, step))
            process.take((f"{process.name}-{key}", key, int))
        if not process.is_replaying:
            with open("step", "a") as file:
                print(os.environ["TUPLELOG_SOURCE_IP"], file=file)
        time.sleep(1)
        if process.is_checkpoint_due():
            process.checkpoint(str(step + 1).encode())
    """
    options = ["--servers", "7", "--slots", "1", "--spare-slots", "0", "--", "--threads", "2"]
    cluster.start("--agents", "2", *options)
    space = Space(cluster, "job")
    space.submit_job("-n", "2", *create_command(program))
    wait_until(lambda: len(set(space.read_lines("step"))) == 2)
    cluster.start("--agents", "3", *options)
    stalled, survivor, free = cluster.get_nodes("agent")
    time.sleep(5)
    shard = cluster.get_status()["shards"][0]
    names = sorted(shard["servers"], key=lambda name: name != shard["leader"])[:3]
    near_ips = [node.ip for node in cluster.get_nodes("server") if node.name in names]
    far_ips = [node.ip for node in cluster.get_nodes("server") if node.name not in names]
    cut_ips = [stalled.ip, *near_ips]
    with drop_packets(*(rule for a in cut_ips for b in far_ips for rule in select_link(a, b))):
        step_count = space.read_lines("step").count(survivor.ip)
        has_moved = poll_until(lambda: free.ip in space.read_lines("step"), 60)
        wait_until(lambda: space.read_lines("step").count(survivor.ip) > step_count + 3, 30)
        assert has_moved


def test_copy_over_a_slow_link_sends_its_data_once(cluster: Cluster) -> None:
    """At 15 Mbit/s, a copy of 80 MiB needs 45 s."""
    shards = ["--tuple-shards", "1", "--chunk-shards", "1"]
    cluster.start("--racks", "2", *shards, "--", "--threads", "2", "--cache-size", "8MiB")
    with Space(cluster, "data").open() as process:
        for key in range(20):
            process.put(("result", key, os.urandom(4 << 20)))
    time.sleep(3)
    prefix, _, number = cluster.get_nodes("server")[-1].ip.rpartition(".")
    new_ip = f"{prefix}.{int(number) + 1}"
    with limit_rate("dst", [new_ip], "15mbit", "pfifo limit 1000", mtu=65536):
        # The command waits for the copy.
        with contextlib.suppress(RuntimeError):
            cluster.start("--servers", "4", "--racks", "4")
        if cluster.get_nodes("server")[-1].ip != new_ip:
            raise RuntimeError(f"the new server is not at {new_ip}")
        # The status has no value while the control shard does not answer.
        assert poll_until(lambda: cluster.get_status().get("meets_recovery_deadline"), 90)
        time.sleep(2)
        copied_bytes = sum(server["copied_bytes"] for server in cluster.get_status()["servers"])
        assert copied_bytes < 1.5 * (80 << 20)
