"""A worker checkpoints when due. A second handle puts a progress tuple at each step, and has no
state to checkpoint.

Expected: `job suspend` takes a few seconds. `control` has no second handle.
"""

import time

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import sys, time, uuid, tuplelog
    with tuplelog.open() as process:
        monitor = tuplelog.open(name=f"log-{uuid.uuid4()}") if sys.argv[1] == "log" else None
        for step in range(int(process.restored_checkpoint or 0), 10000):
            process.put(("step", step))
            if monitor:
                monitor.put(("progress", step))
            time.sleep(0.2)
            if process.is_checkpoint_due():
                process.checkpoint(str(step + 1).encode())
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("ocean", 1, program, "none" if is_control else "log")
        wait_until(lambda: cluster.list_tuples("ocean", "step", "int"), "the first step")
        start_time = time.monotonic()
        cluster.run_command("job", "suspend", "ocean")
        duration = time.monotonic() - start_time
        return duration > 40, f"the suspension took {duration:.0f} s"


run_main(run_scenario)
