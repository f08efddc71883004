"""A consumer takes each task of 1 MB through a handle of its own, and saves every due checkpoint.

The tasks run in the child of a `multiprocessing.Pool`, so their logs make no checkpoint of the
consumer due, and fill a quota of 256 MiB. With `control`, the consumer runs the tasks itself.
"""

import time

from local_cluster import LocalCluster, run_main

TASK_COUNT, TIMEOUT = 400, 90
WORKER = """
    import multiprocessing, os, sys, tuplelog

    def run_task(index):
        with tuplelog.open(name=f"task-{index}") as handle:
            handle.take(("task", index, bytes))

    task_count, is_control = int(sys.argv[1]), sys.argv[2] == "True"
    pool = None if is_control else multiprocessing.Pool(1)
    with tuplelog.open() as process:
        index = int(process.restored_checkpoint or 0)
        while index < task_count:
            if process.rank == 0:
                process.put(("task", index, bytes([index % 256]) * 1_000_000))
                process.put(("ready", index))
                if index >= 10:
                    process.take(("done", index - 10))
                index += 1
            elif process.take(("ready", index), timeout=1):
                pool.apply(run_task, (index,)) if pool else run_task(index)
                process.put(("done", index))
                index += 1
                with open(f"{os.path.dirname(__file__)}/progress", "a") as file:
                    print(index, file=file)
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % index)
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    options = "--agents", "3", "--servers", "1", "--racks", "3", "--", "--disk-quota", "256MiB"
    with LocalCluster(binary, *options) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("job", 2, program, TASK_COUNT, is_control)
        start_time = time.monotonic()
        cluster.wait_for_end("job", TIMEOUT)
        count, duration = len(cluster.read_lines("progress")), time.monotonic() - start_time
        return count < TASK_COUNT, f"{count} of {TASK_COUNT} tasks are done after {duration:.0f} s"


run_main(run_scenario)
