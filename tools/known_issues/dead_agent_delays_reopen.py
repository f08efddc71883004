"""The death of an agent must not block its surviving worker.

A worker opens a further handle, closes it, and opens it again. `control` does not kill its agent.
"""

import signal
import time

from worker_testbed import run_scenario, send_signal, write_event


def run_worker(directory):
    import tuplelog

    with tuplelog.open():
        for round_index in range(2):
            write_event(directory, "round", index=round_index)
            time.sleep(3)
            for attempt in range(2):
                start = time.monotonic()
                handle = tuplelog.open(name=f"extra{round_index}")
                write_event(directory, "open", seconds=time.monotonic() - start, attempt=attempt)
                handle.put(("x", 1))
                handle.close()
        write_event(directory, "done")


def check_opens(cluster, is_control):
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 1)
    cluster.submit_job(1)
    machine = cluster.wait_for_event(60, "round", index=1)["machine"]
    if not is_control:
        send_signal([cluster.nodes[machine].pid], signal.SIGKILL)
    cluster.wait_for_event(70, "done")
    opens = [(round(e["seconds"], 2), e["pid"]) for e in cluster.list_events("open")]
    return all(seconds < 3 for seconds, _ in opens), f"(seconds, pid) of each open: {opens}"


run_scenario(check_opens, run_worker)
