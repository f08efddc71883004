"""A worker reads a tuple of 16 MiB on a machine that receives at 1 Mbit/s. Another machine is free.

Expected: the call completes within 60 s, on either machine. With `control`, the link is not
limited.
"""

import random
import subprocess
import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, wait_until, write_event

THROTTLE_COMMANDS = """
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 1mbit
tc qdisc add dev lo parent 1:1 bfifo limit 32kb
tc filter add dev lo parent 1: u32 match ip dst 10.77.2.1 flowid 1:1
"""


def run_worker(directory: Path) -> None:
    import tuplelog

    process = tuplelog.open()
    process.put(("field", random.Random(1).randbytes(16 << 20)))
    write_event(directory, "put")
    wait_until((directory / "throttled").exists, 120)
    process.read(("field", bytes))
    write_event(directory, "read")
    time.sleep(600)


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_servers()
    cluster.start_agent(0, 1, 0)
    cluster.submit_job(1)
    assert cluster.wait_for_event(60, "put"), "no tuple was stored in 60 s"
    cluster.start_agent(1, 1, 0)
    if not is_control:
        subprocess.run(["bash", "-ec", THROTTLE_COMMANDS], check=True)
    (cluster.directory / "throttled").touch()
    has_completed = bool(cluster.wait_for_event(60, "read"))
    return has_completed, f"the call has {'' if has_completed else 'not '}completed within 60 s"


run_scenario(run_test, run_worker)
