"""The main thread always crashes at one step, while a thread polls through a further handle.

Expected: the job fails after `--max-failures 3`. `control` has no such thread.
"""

from local_cluster import LocalCluster, run_main

WORKER = """
    import os, sys, threading, time, tuplelog
    print("start", file=open("events", "a"), flush=True)
    def poll():
        with tuplelog.open(name="monitor") as handle:
            while handle.try_read(("stop",)) is None:
                if not handle.is_replaying:
                    time.sleep(0.1)
    with tuplelog.open() as process:
        if sys.argv[1] == "monitor":
            threading.Thread(target=poll, daemon=True).start()
        process.put(("step", 0))
        time.sleep(2)
        raise ZeroDivisionError("step 1 always fails")
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        mode = "none" if is_control else "monitor"
        cluster.submit_job("ocean", 1, program, mode, options=["--max-failures", "3"])
        state = cluster.wait_for_end("ocean", 90)
        start_count = len(cluster.read_lines("events"))
        return state == "running" and start_count > 6, f"{state} after {start_count} starts"


run_main(run_scenario)
