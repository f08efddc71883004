"""The worker machines send at 2 Mbit/s, and the checkpoints have 16 MiB. The machine of the
worker is lost 35 s into the job, and that of its successor 20 s into the replay.

Expected: the process makes a new call within 60 s of the first loss. With `control`, the link is
not limited.
"""

import os
import subprocess
import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, write_event

THROTTLE_COMMANDS = """
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 2mbit
tc qdisc add dev lo parent 1:1 bfifo limit 32kb
tc filter add dev lo parent 1: u32 match ip src 10.77.2.0/24 flowid 1:1
"""


def run_worker(directory: Path) -> None:
    import tuplelog

    process = tuplelog.open()
    write_event(directory, "open", incarnation=process.incarnation)
    state = os.urandom(16 << 20)
    for step in range(int.from_bytes((process.restored_checkpoint or b"")[:4], "little"), 600):
        process.put(("step", step))
        if not process.is_replaying:
            write_event(directory, "step", step=step, incarnation=process.incarnation)
        time.sleep(1)
        if process.is_checkpoint_due():
            process.checkpoint((step + 1).to_bytes(4, "little") + state)


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.server_count = 1
    cluster.start_servers()
    for index in range(4):
        cluster.start_agent(index, 1, 0)
    if not is_control:
        subprocess.run(["bash", "-ec", THROTTLE_COMMANDS], check=True)
    cluster.submit_job(1)
    cluster.kill_machine(cluster.wait_for_event(90, "step", step=35)["machine"])
    deadline = time.monotonic() + 60
    successor = cluster.wait_for_event(40, "open", incarnation=2)
    if cluster.wait_for_event(20, "step", incarnation=2):
        return True, "the recovery ended before the second crash"
    cluster.kill_machine(successor["machine"])
    has_resumed = bool(cluster.wait_for_event(deadline - time.monotonic(), "step", incarnation=3))
    return has_resumed, f"the worker has {'' if has_resumed else 'not '}resumed within 60 s"


run_scenario(run_test, run_worker)
