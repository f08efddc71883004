"""No restore may be older than a waited checkpoint, once a new call has returned.

Incarnation 2 waits for a checkpoint in its replay, before its first call, as a program with a timer
does in a long computation. It makes 5 new calls, and is killed. `control` saves after one call.
"""

import subprocess
import sys

from worker_testbed import run_scenario

PROGRAM = """
import os, signal, sys, time, tuplelog
process = tuplelog.open(sys.argv[1], "test", "worker")
saved_step, last_step = int(sys.argv[2]), int(sys.argv[3])
step = int(process.restored_checkpoint or b"0")
print(step, flush=True)
while step < last_step:
    step += 1
    if step == 1 or step > 100:  # The steps between only compute.
        process.put(("result", step))
    if step == saved_step:
        process.checkpoint(b"%d" % step, wait=True)
time.sleep(2)
os.kill(os.getpid(), signal.SIGKILL)
"""


def check_restored_step(cluster, is_control):
    def run_incarnation(saved_step, last_step):
        command = [sys.executable, "-c", PROGRAM, cluster.client_file, saved_step, last_step]
        return int(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE).stdout)

    cluster.start_servers()
    saved_step = 101 if is_control else 100
    steps = [run_incarnation(1, 105), run_incarnation(saved_step, 110), run_incarnation(0, 0)]
    assert steps[:2] == [0, 1], steps
    return steps[2] == saved_step, f"incarnation 3 restored step {steps[2]}, expected {saved_step}"


run_scenario(check_restored_step, None)
