"""A worker computes in two threads, each with a further handle. Its main thread only holds the
assigned process and joins them. One thread raises an exception halfway.

Expected: the job does not finish with that handle unfinished. With `control`, no thread raises.
"""

from local_cluster import LocalCluster, run_main

WORKER = """
    import sys, threading, tuplelog
    def compute(name):
        with tuplelog.open(name=name) as handle:
            for step in range(100):
                if (name, step) == (sys.argv[1], 50):
                    raise ZeroDivisionError("step 50 fails")
                handle.put(("step", step))
    with tuplelog.open() as process:
        threads = [threading.Thread(target=compute, args=[f"tile-{index}"]) for index in range(2)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("ocean", 1, program, "none" if is_control else "tile-1")
        state = cluster.wait_for_end("ocean", 90)
        step_count = len(cluster.list_tuples("ocean", "step", "int"))
        has_bug = state == "finished" and step_count != 200
        return has_bug, f"the job is {state}, with {step_count} of 200 steps"


run_main(run_scenario)
