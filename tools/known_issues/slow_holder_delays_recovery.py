"""A recovery must not wait for a holder with a slow link if another has a checkpoint.

A worker checkpoints 50 MB when that is due. Its machine is killed, and the link of the holder
of its newest copy drops to 5 Mbit/s. `control` slows the other holder instead.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from worker_testbed import run_scenario, write_event


def run_worker(directory):
    import tuplelog

    padding = os.urandom(50_000_000)
    with tuplelog.open() as process:
        step = int((process.restored_checkpoint or b"0")[:10])
        write_event(directory, "open", step=step)
        while True:
            time.sleep(0.2)
            step += 1
            process.put_and_take_each([("halo", step)], [("halo", step)])
            write_event(directory, "step", step=step)
            if process.is_checkpoint_due():
                process.checkpoint(b"%10d" % step + padding)
                write_event(directory, "checkpoint", step=step)


def read_held_step(cluster, name):
    """Returns the step of the newest peer checkpoint among the memfd descriptors of an agent."""
    paths = Path(f"/proc/{cluster.nodes[name].pid}/fd").iterdir()
    steps = [0]
    for path in paths:
        with contextlib.suppress(OSError, ValueError):
            if "memfd" in os.readlink(path) and path.stat().st_size >= 50_000_000:
                with open(path, "rb") as file:
                    steps.append(int(file.read(10)))
    return max(steps)


def limit_link(name):
    address = f"10.77.2.{int(name[1:]) + 1}"
    commands = f"""
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 5mbit
        tc qdisc add dev lo parent 1:1 bfifo limit 100kb
        ip link set lo gso_max_segs 1
        tc filter add dev lo parent 1: protocol ip u32 match ip src {address} flowid 1:1"""
    subprocess.run(["bash", "-ec", commands], check=True)


def check_recovery_time(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 0)
    cluster.submit_job(1)
    machine = cluster.wait_for_event(60, "open")["machine"]
    # Another job occupies the slots of the holders, so the successor has to download its copy.
    cluster.run_command("run", "--detach", "--space", "other", "-n", 2, "--", "sleep", 400)
    assert cluster.wait_for_event(60, "step", step=60)
    checkpoint_count = len(cluster.list_events("checkpoint"))
    while len(cluster.list_events("checkpoint")) == checkpoint_count:
        time.sleep(0.05)
    time.sleep(1.5)
    cluster.kill_machine(machine)
    crash_time, last_step = time.monotonic(), cluster.list_events("step")[-1]["step"]
    holders = sorted((read_held_step(cluster, name), name) for name in cluster.nodes if "a" in name)
    print("(step, holder):", holders)
    limit_link(holders[0 if is_control else 1][1])
    cluster.start_agent(3, 1, 0)
    resumed = cluster.wait_for_event(150, "step", step=last_step + 1)
    seconds = (resumed["time"] if resumed else time.monotonic()) - crash_time
    print(*(cluster.directory / "a3.log").read_text().splitlines()[-8:], sep="\n")
    if not resumed:
        open_count = len(cluster.list_events("open"))
        return False, f"it has not resumed after {seconds:.0f} s; {open_count} opens have returned"
    return (
        seconds <= 60,
        (
            f"it crashed at step {last_step}, restored step"
            f" {cluster.list_events('open')[-1]['step']}, and resumed after {seconds:.0f} s,"
            " expected at most 60 s"
        ),
    )


run_scenario(check_recovery_time, run_worker)
