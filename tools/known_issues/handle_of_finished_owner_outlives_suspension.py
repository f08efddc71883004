"""A worker reads its rank through its own process, finishes that, and takes tasks through a further
handle. The job is suspended, and a task is put afterwards.

Expected: the task stays. `control` leaves the process open.
"""

import time

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import sys, tuplelog
    process = tuplelog.open()
    rank = process.rank
    if sys.argv[1] == "finish":
        process.finish()
    with tuplelog.open(name=f"tile-{rank}") as handle:
        handle.put(("started",))
        while True:
            handle.take(("task", int))
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("ocean", 1, program, "keep" if is_control else "finish")
        wait_until(lambda: cluster.list_tuples("ocean", "started"), "the worker")
        cluster.run_command("job", "suspend", "ocean", "--timeout", "3s")
        cluster.run_command("tuple", "put", "--space", "ocean", "task", 1)
        time.sleep(3)
        task_count = len(cluster.list_tuples("ocean", "task", "int"))
        state = cluster.get_job_state("ocean")
        return task_count == 0, f"the job is {state}; {task_count} of 1 tasks are left"


run_main(run_scenario)
