"""Only the agent is killed, while its worker computes between a `close` and the next `open`.

Expected: the worker continues, as one does that has not opened its process yet.
`control` keeps the handle open.
"""

import time

from worker_testbed import run_scenario, write_event


def run_worker(directory, mode):
    import tuplelog

    write_event(directory, "start")
    process = tuplelog.open()
    if process.restore_variables() is None:
        process.put(("phase", 1))
        process.checkpoint({"phase": 1}, wait=True)
    if mode != "control":
        process.close()
    write_event(directory, "computing")
    time.sleep(25)
    if mode != "control":
        process = tuplelog.open()
        process.restore_variables()
    process.put(("phase", 2))
    write_event(directory, "done")
    process.finish()


def run_test(cluster, is_control):
    cluster.server_count = 1
    cluster.start_servers()
    cluster.start_agent(0, 1, 0)
    cluster.submit_job(1, "control" if is_control else "trigger")
    first = cluster.wait_for_event(40, "computing")
    assert first, "the worker has not started in 40 s"
    cluster.start_agent(1, 1, 0)
    cluster.nodes["a0"].kill()
    done = cluster.wait_for_event(60, "done")
    assert done, "no worker has ended in 60 s"
    start_count = len(cluster.list_events("start"))
    return start_count == 1, f"{start_count} workers started; it ended on {done['machine']}"


run_scenario(run_test, run_worker)
