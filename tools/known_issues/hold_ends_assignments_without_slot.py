"""The only machine of a job of 4 is cut off for 20 s. The cluster has one other slot.

Expected: one process moves, and the other three workers continue when the machine returns.
`control` adds a fifth worker on a third machine, so that the job is not silent and not held.
"""

import time

from worker_testbed import run_scenario, wait_until, write_event


def run_worker(directory):
    import tuplelog

    with tuplelog.open() as process:
        write_event(directory, "opened")
        for step in range(10_000):
            process.put(("step", process.rank, step))
            process.take(("step", process.rank, step))
            if not process.is_replaying:
                write_event(directory, "step")
                time.sleep(0.3)


def run_test(cluster, is_control):
    cluster.start_servers()
    cluster.start_agent(0, 4, 0)
    if is_control:
        cluster.start_agent(2, 1, 0)
    count = 5 if is_control else 4
    cluster.submit_job(count)
    assert wait_until(lambda: len(cluster.list_events("opened")) == count, 60)
    cluster.start_agent(1, 1, 0)
    time.sleep(3)
    pids = {event["pid"] for event in cluster.list_events("opened", machine="a0")}
    cluster.drop_packets("a0", ["s0", "s1", "s2"])
    assert cluster.wait_for_event(40, "opened", machine="a1"), "no process has moved to a1"
    time.sleep(6)
    cluster.heal_network()
    healed_at = time.monotonic()
    time.sleep(20)
    steps = [event for event in cluster.list_events("step") if event["time"] > healed_at + 15]
    survivors = pids & {event["pid"] for event in steps}
    print(cluster.run_command("job", "events", "job").stdout)
    return len(survivors) == 3, f"{len(survivors)} of the 3 workers without a successor continue"


run_scenario(run_test, run_worker)
