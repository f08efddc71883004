"""The machine of a worker loses its links to two of three servers, and other machines have free
slots. The worker makes calls with its own handle, and has three further handles that are idle.

Expected: the worker, or its successor, makes a new step within 60 s. The bug depends on the phases
of timers, so the fault is repeated on the machine of each successor.
`control` opens no further handle.
"""

import random
import time

from worker_testbed import run_scenario, wait_until, write_event

ATTEMPT_COUNT = 8
HELPER_COUNT = 3


def run_worker(directory, mode):
    import tuplelog

    with tuplelog.open() as process:
        helpers = []
        for index in range(0 if mode == "control" else HELPER_COUNT):
            time.sleep(random.random() / 2)
            helpers.append(tuplelog.open(name=f"helper-{index}"))
        for step in range(10_000):
            for key in range(24):
                process.put((f"halo-{key}", step))
                process.take((f"halo-{key}", step))
            if not process.is_replaying:
                write_event(directory, "step")
                time.sleep(0.5)


def run_test(cluster, is_control):
    cluster.start_servers()
    cluster.start_agent(0, 1, 0)
    cluster.submit_job(1, "control" if is_control else "trigger")
    assert cluster.wait_for_event(40, "step"), "the worker has made no step in 40 s"
    for attempt in range(1, ATTEMPT_COUNT + 1):
        cluster.start_agent(attempt, 1, 0)
        time.sleep(2 + random.random())
        machine, leader = cluster.list_events("step")[-1]["machine"], cluster.get_control_leader()
        cluster.drop_packets(machine, [name for name in ["s0", "s1", "s2"] if name != leader])
        cut_at = time.monotonic()
        if not wait_until(lambda at=cut_at: cluster.list_events("step")[-1]["time"] > at + 2, 75):
            print(cluster.run_command("status").stdout)
            return False, f"attempt {attempt}: no step in the 75 s after the links broke"
        print(f"attempt {attempt}: a step after {time.monotonic() - cut_at:.0f} s", flush=True)
        cluster.heal_network()
    return True, f"the process resumed in each of {ATTEMPT_COUNT} attempts"


run_scenario(run_test, run_worker)
