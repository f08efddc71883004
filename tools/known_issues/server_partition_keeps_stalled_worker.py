"""Four of seven servers are cut off from the other three, and a worker machine from those four.

Every shard has a majority, and the other machines reach all servers.
Expected: the worker resumes on another machine within 60 s.
With `control`, the servers are not partitioned.
"""

import subprocess
import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, write_event


def run_worker(directory: Path) -> None:
    import tuplelog

    process = tuplelog.open()
    for step in range(int(process.restored_checkpoint or 0), 10_000):
        # These keys cover every tuple shard.
        for key in range(60):
            process.put((f"{process.name}-{key}", key, step))
            process.take((f"{process.name}-{key}", key, int))
        if not process.is_replaying:
            write_event(directory, "step")
        time.sleep(1)
        if process.is_checkpoint_due():
            process.checkpoint(str(step + 1).encode())


def format_addresses(names: set[str]) -> str:
    return "{" + ",".join(f"10.77.1.{int(name[1:]) + 1}" for name in names) + "}"


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.server_count = 7
    cluster.start_servers()
    for index in range(2):
        cluster.start_agent(index, 1, 0)
    cluster.submit_job(2)
    for machine in ["a0", "a1"]:
        assert cluster.wait_for_event(60, "step", machine=machine), f"no step on {machine}"
    cluster.start_agent(2, 1, 0)
    time.sleep(5)
    shard = cluster.get_json("status")["shards"][0]
    leader_side = set(sorted(shard["servers"], key=lambda name: name != shard["leader"])[:3])
    other_side = {f"s{index}" for index in range(7)} - leader_side
    cluster.drop_packets("a0", other_side)
    cut_at = time.monotonic()
    sides = [format_addresses(leader_side), format_addresses(other_side)]
    for source, target in [] if is_control else [sides, sides[::-1]]:
        rule = f"add rule ip faults input ip saddr {source} ip daddr {target} drop"
        subprocess.run(["nft", rule], check=True)
    event = cluster.wait_for_event(90, "step", machine="a2")
    step_count = sum(step["time"] > cut_at for step in cluster.list_events("step", machine="a1"))
    assert step_count > 3, f"the survivor has completed only {step_count} steps"
    result = f"resumed after {event['time'] - cut_at:.1f} s" if event else "not moved in 90 s"
    is_correct = event is not None and event["time"] - cut_at <= 60
    return is_correct, f"{result}; the survivor completed {step_count} steps"


run_scenario(run_test, run_worker)
