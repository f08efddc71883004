"""Under `--standby`, a machine is killed, and returns without its worker after 20 s, while the
standby is within a replay of 25 s.

Expected: the standby completes the recovery. With `control`, the machine does not return.
"""

import time

from worker_testbed import run_scenario, write_event


def run_worker(directory):
    import tuplelog

    write_event(directory, "start")
    with tuplelog.open() as process:
        for step in range(10_000):
            process.put(("step", step))
            if not process.is_replaying:
                write_event(directory, "step", step=step, incarnation=process.incarnation)
            time.sleep(1)


def run_test(cluster, is_control):
    cluster.server_count = 1
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 0)
    cluster.submit_job(1, options=["--standby"])
    machine = cluster.wait_for_event(60, "step", step=25)["machine"]
    cluster.kill_machine(machine)
    killed_at = time.monotonic()
    time.sleep(20)
    if not is_control:
        cluster.start_agent(int(machine[1:]), 1, 0)
    duration = cluster.wait_for_event(45, "step", incarnation=2)["time"] - killed_at
    start_count = len(cluster.list_events("start"))
    return start_count == 2, f"{start_count} workers started; the recovery took {duration:.0f} s"


run_scenario(run_test, run_worker)
