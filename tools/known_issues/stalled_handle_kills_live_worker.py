"""A machine loses its links to two of three servers. The model of its worker uses one key, whose
shard stays reachable. A second thread puts diagnostics with a further handle, and stalls.

Expected: the worker, whose calls complete, is not killed.
`control` makes no call with the further handle after the cut.
"""

import itertools
import threading
import time

from worker_testbed import run_scenario, wait_until, write_event


def run_worker(directory, mode):
    import tuplelog

    def put_diagnostics():
        with tuplelog.open(name="diagnostics") as helper:
            wait_until((directory / "cut").exists, 100)
            for key in range(0 if mode == "control" else 24):
                helper.put((f"diagnostic-{key}", key))
            time.sleep(600)

    threading.Thread(target=put_diagnostics, daemon=True).start()
    with tuplelog.open() as process:
        for step in range(10_000):
            process.put(("model", step))
            process.take(("model", step))
            if not process.is_replaying:
                write_event(directory, "step")
                time.sleep(0.3)


def run_test(cluster, is_control):
    def get_last_step():
        return cluster.list_events("step")[-1]

    cluster.start_servers()
    cluster.start_agent(0, 1, 0)
    cluster.submit_job(1, "control" if is_control else "trigger")
    first = cluster.wait_for_event(40, "step")
    cluster.start_agent(1, 1, 0)
    cluster.start_agent(2, 1, 0)
    servers = ["s0", "s1", "s2"]
    for reachable in servers:
        cluster.drop_packets("a0", [name for name in servers if name != reachable])
        cut_at = time.monotonic()
        if wait_until(lambda at=cut_at: get_last_step()["time"] > at + 0.5, 1.5):
            break
        cluster.heal_network()
        time.sleep(8)
    else:
        raise AssertionError("the calls of the model complete through no server")
    (cluster.directory / "cut").touch()
    time.sleep(30)
    times = [event["time"] for event in cluster.list_events("step", pid=first["pid"])]
    times = [value for value in times if value > cut_at]
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    print(cluster.run_command("job", "events", "job").stdout)
    is_alive = get_last_step()["pid"] == first["pid"]
    steps = f"steps for {times[-1] - cut_at:.0f} s after the cut, at most {gap:.1f} s apart"
    return is_alive, f"the first worker made {steps}; it still runs: {is_alive}"


run_scenario(run_test, run_worker)
