"""A machine is lost, and its successor gets the checkpoint of 16 MiB over a link of 2 Mbit/s.

Expected: the worker resumes within 60 s. With `control`, the link is not limited.
"""

import os
import subprocess
import time

from worker_testbed import run_scenario, write_event

THROTTLE_COMMANDS = """
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 2mbit
tc qdisc add dev lo parent 1:1 bfifo limit 128kb
tc filter add dev lo parent 1: u32 match ip dst 10.77.2.2 flowid 1:1
"""


def run_worker(directory):
    import tuplelog

    process = tuplelog.open()
    if process.restored_checkpoint is None:
        process.checkpoint(os.urandom(16 << 20), wait=True)
        write_event(directory, "checkpoint")
    else:
        write_event(directory, "restore")
    time.sleep(600)


def run_test(cluster, is_control):
    cluster.server_count = 1
    cluster.start_servers()
    cluster.start_agent(0, 1, 0)
    cluster.submit_job(1)
    assert cluster.wait_for_event(60, "checkpoint"), "no checkpoint was stored in 60 s"
    if not is_control:
        subprocess.run(["bash", "-ec", THROTTLE_COMMANDS], check=True)
    cluster.kill_machine("a0")
    cluster.start_agent(1, 1, 0)
    is_restored = cluster.wait_for_event(60, "restore") is not None
    return is_restored, f"the worker has {'' if is_restored else 'not '}resumed within 60 s"


run_scenario(run_test, run_worker)
