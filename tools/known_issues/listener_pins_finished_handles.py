"""A consumer takes each task of 1 MB through a handle of its own, and saves every due checkpoint.

One of its threads waits for a stop tuple on an older handle. At most ten tasks are live, but the
logs of the finished handles fill a quota of 256 MiB. With `control`, there is no such thread.
"""

import time

from local_cluster import LocalCluster, run_main

TASK_COUNT, TIMEOUT = 400, 150
WORKER = """
    import os, sys, threading, tuplelog

    def run_task(index):
        with tuplelog.open(name=f"task-{index}") as handle:
            handle.take(("task", index, bytes))

    def wait_for_stop():
        with tuplelog.open(name="listener") as handle:
            handle.take(("stop",))

    task_count, is_control = int(sys.argv[1]), sys.argv[2] == "True"
    with tuplelog.open() as process:
        listener = threading.Thread(target=wait_for_stop, daemon=True)
        if not is_control and process.rank == 1:
            listener.start()
        index = int(process.restored_checkpoint or 0)
        while index < task_count:
            if process.rank == 0:
                process.put(("task", index, bytes([index % 256]) * 1_000_000))
                process.put(("ready", index))
                if index >= 10:
                    process.take(("done", index - 10))
                index += 1
            elif process.take(("ready", index), timeout=1):
                run_task(index)
                process.put(("done", index))
                index += 1
                with open(f"{os.path.dirname(__file__)}/progress", "a") as file:
                    print(index, file=file)
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % index)
        if listener.is_alive():
            process.put(("stop",))
            listener.join()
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
