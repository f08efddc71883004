"""A second crash, the retention limit, a lossy machine, a returning server, and the cleaner."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

import tuplelog
from testbed.cluster import Cluster, Node
from testbed.network import drop_packets
from testbed.processes import kill_processes
from testbed.space import MIB, SERVER_OPTIONS, Space, create_block, create_command
from testbed.waiting import poll_until, wait_until

#: Each start removes one line of the file, and dies that many seconds into `open`.
CRASHING_PROGRAM = """
import os, pathlib, sys, threading, time, tuplelog
path = pathlib.Path(sys.argv[1])
delays = path.read_text().split()
path.write_text(" ".join(delays[1:]))
if delays:
    threading.Timer(float(delays[0]), os.kill, (os.getpid(), 9)).start()
process = tuplelog.open()
state = process.restored_checkpoint or bytes(1)
os.write(1, b"restored %d %d\\n" % (state[0], len(set(state))))
time.sleep(60 if delays else 0)
while True:
    _, step = process.take(("step", int))
    process.checkpoint(bytes([step]) * 5_000_000)
"""
RETAINING_PROGRAM = """
import sys, time, tuplelog
with tuplelog.open() as process:
    first_step = int((process.restored_checkpoint or b"0")[:8])
    for step in range(first_step, 10**8):
        for _ in range((1, 3, 7)[(step + process.rank) % 3]):
            process.read(("block", 0, bytes))
            process.put(("scratch", process.rank, bytes(500_000)))
            process.take(("scratch", process.rank, bytes))
        if process.try_read(("stop",)):
            break
        if process.is_checkpoint_due():
            process.checkpoint(b"%8d" % (step + 1) + bytes(8_000_000))
"""
#: Each incarnation writes the time and the step of its open, and of the return of each call.
RING_PROGRAM = """
import sys, time, tuplelog
with tuplelog.open() as process:
    step = int(process.restored_checkpoint or 0)
    log = open(f"{sys.argv[1]}/{process.name}.{process.incarnation}", "w", buffering=1)
    def record_time(result=None):
        print(time.monotonic(), step, file=log)
        return result
    record_time()
    while True:
        is_stopped = record_time(process.try_read(("stop",))) is not None
        if record_time(process.allreduce(is_stopped, "or")):
            break
        edge = ("edge", step * 100 + (process.rank + 1) % process.size, bytes(8000))
        template = ("edge", step * 100 + process.rank, bytes)
        record_time(process.put_and_take_each([edge], [template]))
        step += 1
        time.sleep(0.05)
        if process.is_checkpoint_due():
            process.checkpoint(b"%d" % step)
"""
MOVE_LIMIT_SECONDS = 15
LEASE_SECONDS = 10
CLEANER_QUOTA_BYTES = 256 * MIB


def stop_job(space: Space) -> str:
    with space.open("stop") as process:
        process.put(("stop",))
    return space.wait_for_job()


def list_processes(space: Space) -> list[dict[str, Any]]:
    return list(json.loads(space.cluster.run_checked("process", "list", "--json")))


def put_blocks(space: Space, indexes: range, size: int) -> None:
    with space.open(f"producer-{indexes.start}") as process:
        for index in indexes:
            process.put(create_block(index, size))


def test_second_crash(space: Space) -> None:
    """A second crash restores the same peer checkpoint."""
    with space.start_own_cluster("--agents", "3", "--", *SERVER_OPTIONS) as space:
        cluster, path = space.cluster, space.create_directory() / "delays"
        path.touch()
        space.submit_job(*create_command(CRASHING_PROGRAM, path))
        for step in range(1, 4):
            with space.open(f"producer-{step}") as process:
                process.put(("step", step))

            def is_held(sequence: int = step) -> bool:
                report = cluster.run_checked("process", "inspect", "worker-0", "--json")
                return bool(json.loads(report)["held_checkpoint_sequence"] == sequence)

            wait_until(is_held, 30)
            start_count = space.control_job("logs").count("restored")
            path.write_text(" ".join(str(0.004 * 1.7 ** (i + step / 3)) for i in range(7)))
            cluster.run_checked("process", "restart", "worker-0")
            wait_until(lambda: not path.read_text(), 60)
            space.wait_for_output(f"restored {step}", 1)
            time.sleep(6)
            # A restarted worker may notice its fence before it is killed.
            output = space.control_job("logs")
            assert output.count("Traceback") == output.count("FencedError"), output
            restores = [line for line in output.splitlines() if "restored" in line][start_count:]
            assert set(restores) == {f"[worker-0] restored {step} 1"}, restores


def test_retention_across_crashes(space: Space) -> None:
    """A step retains up to 7 MB of the limit of 8 MiB."""
    cluster, generator = space.cluster, random.Random(0)
    cluster.run_checked("space", "create", space.name, "--retention-limit", "8MiB")
    put_blocks(space, range(1), 500_000)
    space.submit_job("-n", "2", *create_command(RETAINING_PROGRAM))
    for index in range(12):
        time.sleep(generator.uniform(1, 3))
        if index % 3 == 0:
            cluster.run_checked("process", "restart", "--space", space.name, f"worker-{index % 2}")
            continue
        space.control_job("suspend", "--timeout", "0s")
        if index % 3 == 1:
            kill_processes(node.pid for node in cluster.get_nodes("agent"))
            cluster.start()
        space.control_job("resume")
    assert "Error" not in (output := stop_job(space)), output


def read_ring_log(path: Path) -> list[tuple[float, int]]:
    rows = (line.split() for line in path.read_text().split("\n")[:-1])
    return [(float(seconds), int(step)) for seconds, step in rows]


def count_ring_steps(directory: Path) -> int:
    return max((step for path in directory.iterdir() for _, step in read_ring_log(path)), default=0)


def measure_last_stall(directory: Path, name: str, incarnation: int) -> float:
    """Returns the longest time without a call that ended shortly before the next open."""
    [(open_time, _), *_] = read_ring_log(directory / f"{name}.{incarnation + 1}")
    log = read_ring_log(directory / f"{name}.{incarnation}")
    times = [seconds for seconds, _ in log if seconds < open_time]
    gaps = pairwise([*times, open_time])
    return max(end - start for start, end in gaps if end >= times[-1] - LEASE_SECONDS / 2)


def check_lossy_machine(space: Space, directory: Path, agent: Node, loss: str) -> float:
    """Returns the seconds until the blame or, if `loss` is not random, also the first move."""
    cluster, evicted = space.cluster, set[str]()

    def is_named() -> bool:
        status = cluster.get_status()
        evicted.update(server["name"] for server in status["servers"] if server["eviction"])
        return any(f"{agent.name} is blamed" in problem for problem in status["problems"])

    def count_workers() -> int:
        is_named()
        return sum(row["agent"] == agent.name for row in list_processes(space))

    before, worker_count = list_processes(space), count_workers()
    assert worker_count > 0, f"{agent.name} has no worker"
    with drop_packets(f"ip saddr {agent.ip} {loss}", f"ip daddr {agent.ip} {loss}"):
        start_time = time.monotonic()
        assert poll_until(is_named, 3 * MOVE_LIMIT_SECONDS), f"no blame of {agent.name} for {loss}"
        if "random" not in loss:
            poll_until(lambda: count_workers() < worker_count, 3 * MOVE_LIMIT_SECONDS)
        reaction_seconds = time.monotonic() - start_time
        if "random" not in loss:
            # A worker that waits for a stalled one has no stall of its own until that has moved.
            timeout = (worker_count - 1) * MOVE_LIMIT_SECONDS
            assert poll_until(lambda: count_workers() == 0, timeout), f"workers stay for {loss}"
            if (move_seconds := time.monotonic() - start_time) > MOVE_LIMIT_SECONDS:
                rows = [row for row in before if row["agent"] == agent.name]
                paths = [directory / f"{row['name']}.{row['incarnation']}" for row in rows]
                last_call_time = max(read_ring_log(path)[-1][0] for path in paths)
                assert last_call_time >= start_time + LEASE_SECONDS, (
                    f"all workers of {agent.name} stalled, and moved after {move_seconds:.1f} s"
                )
        time.sleep(LEASE_SECONDS)
        # The step in progress may have passed the machine already.
        step_count = count_ring_steps(directory) + 2
        has_progressed = poll_until(lambda: count_ring_steps(directory) >= step_count, 60)
        assert has_progressed, f"the job made no step in 60 s with {loss} at {agent.name}"
        is_named()
    assert len(evicted) <= 1, f"{evicted} were evicted for {loss} at {agent.name}"
    cluster.wait_until_healthy()
    step_count = count_ring_steps(directory) + 2
    wait_until(lambda: count_ring_steps(directory) >= step_count, 60)
    for old, new in zip(before, list_processes(space), strict=True):
        if new["incarnation"] != old["incarnation"]:
            description = f"{old['name']} restarted for {loss} at {agent.name}"
            assert old["agent"] == agent.name, f"{description}, on another machine"
            assert new["incarnation"] == old["incarnation"] + 1, f"{description}, repeatedly"
            stall = measure_last_stall(directory, old["name"], old["incarnation"])
            assert stall >= LEASE_SECONDS, f"{description}, after a stall of {stall:.1f} s"
    return round(reaction_seconds, 1)


def test_lossy_machine(space: Space) -> None:
    """A lossy machine is named; only stalled workers move."""
    options = ["--servers", "5", "--agents", "5", "--racks", "5", "--", *SERVER_OPTIONS]
    with space.start_own_cluster(*options) as space:
        cluster, directory = space.cluster, space.create_directory()
        put_blocks(space, range(40), MIB)
        space.submit_job("-n", "10", *create_command(RING_PROGRAM, directory))
        cluster.wait_until_healthy()
        time.sleep(8)
        before = cluster.get_status()
        losses = ("numgen random mod 100 < 60", "numgen random mod 100 < 25", "meta length > 1400")
        reaction_seconds = {
            loss: check_lossy_machine(space, directory, agent, loss)
            for loss, agent in zip(losses, cluster.get_nodes("agent"), strict=False)
        }
        stop_job(space)
        after = cluster.get_status()
        assert after["copied_bytes_total"] == before["copied_bytes_total"]
        assert [s["servers"] for s in after["shards"]] == [s["servers"] for s in before["shards"]]
        print(f"seconds until the blame or the move: {reaction_seconds}")
        assert max(reaction_seconds.values()) <= MOVE_LIMIT_SECONDS, reaction_seconds


def test_returning_server(space: Space) -> None:
    """It has 100 MiB and misses 10 MiB, among so much garbage that the logs are truncated."""
    cluster = space.cluster
    put_blocks(space, range(50), MIB)
    put_blocks(space, range(100, 3300), 16 * 1024)
    cluster.wait_until_healthy()
    copied_bytes = cluster.get_status()["copied_bytes_total"]
    kill_processes([cluster.get_nodes("server")[0].pid])
    put_blocks(space, range(50, 60), MIB)
    with space.open() as process:
        for index in range(300):
            process.put_many(("scratch", key, bytes(20_000 + key * 1000)) for key in range(30))
            process.take_each(("scratch", key, bytes) for key in range(30))
            process.checkpoint(b"", wait=index % 10 == 0)
    cluster.start()
    cluster.wait_until_healthy()
    copied_bytes = cluster.get_status()["copied_bytes_total"] - copied_bytes
    print(f"the returning server copied {copied_bytes / MIB:.1f} MiB")
    assert copied_bytes < 30 * MIB, f"{copied_bytes} bytes were copied"
    expected = [create_block(index, MIB) for index in range(60)]
    expected += [create_block(index, 16 * 1024) for index in range(100, 3300)]
    assert space.read_all(("block", int, bytes)) == expected


def replace_blocks(space: Space, rank: int, is_done: threading.Event) -> int:
    """Keeps 20 MB live, replaces few of them often, and returns the number of replacements."""

    def create_version(key: int, version: int) -> tuple[str, int, int, bytes]:
        size = (100, 3000, 20_000, 60_000)[key % 4]
        return (f"block{rank}", key, version, create_block(key * 10**6 + version, size)[2])

    generator, versions = random.Random(rank), [0] * 1000
    with space.open(f"writer-{rank}", deadline=90) as process:
        process.put_many(create_version(key, 0) for key in range(len(versions)))
        while not is_done.is_set():
            keys = {int(len(versions) * generator.random() ** 4) for _ in range(40)}
            taken = process.take_each((f"block{rank}", key, int, bytes) for key in keys)
            for key, block in zip(keys, taken, strict=True):
                assert block == create_version(key, versions[key]), block[:3]
                versions[key] += 1
            process.put_many(create_version(key, versions[key]) for key in keys)
            process.checkpoint(b"")
        blocks = sorted(process.read_all((f"block{rank}", int, int, tuplelog.ANY)))
    assert blocks == [create_version(*entry) for entry in enumerate(versions)]
    return sum(versions)


def crash_servers(cluster: Cluster, outages_seconds: list[float]) -> None:
    """Kills a random server for each outage, whether or not the previous one has caught up."""
    generator = random.Random(0)
    for outage_seconds in outages_seconds:
        time.sleep(generator.uniform(0.1, 3))
        server = generator.choice(cluster.get_nodes("server"))
        kill_processes([server.pid])
        used_bytes = sum(path.stat().st_blocks * 512 for path in server.data_directory.rglob("*"))
        assert used_bytes <= CLEANER_QUOTA_BYTES, f"{server.name} uses {used_bytes} bytes"
        time.sleep(outage_seconds)
        cluster.start()


def replace_blocks_during_crashes(
    space: Space, server_count: int, outages_seconds: list[float]
) -> None:
    server_options = ["--threads", "2", "--disk-quota", str(CLEANER_QUOTA_BYTES)]
    options, is_done = ["--servers", str(server_count), "--", *server_options], threading.Event()
    with space.start_own_cluster(*options) as space, ThreadPoolExecutor() as executor:
        stores = space.cluster.get_store_ids()
        writers = [executor.submit(replace_blocks, space, rank, is_done) for rank in range(3)]
        try:
            crash_servers(space.cluster, outages_seconds)
        finally:
            is_done.set()
        replacement_count = sum(writer.result() for writer in writers)
        space.cluster.wait_until_healthy()
        assert space.cluster.get_store_ids() == stores
        print(f"{replacement_count} tuples were replaced")
        assert replacement_count * 20_000 > CLEANER_QUOTA_BYTES, "the cleaner had nothing to do"


def test_cleaner_crashes(space: Space) -> None:
    """With one replica, no peer can hide what a crash during a snapshot or a pass has lost."""
    replace_blocks_during_crashes(space, 1, [0] * 40)


def test_interrupted_catch_ups(space: Space) -> None:
    replace_blocks_during_crashes(space, 3, [8, 0, 0] * 6)
