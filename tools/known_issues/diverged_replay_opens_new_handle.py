"""A replay opens a further handle under a new name, and takes a tuple before it diverges.

The worker names the handle of each task at random, and is killed once after its first task.

Expected: the job fails with nothing changed, or completes every task. With `control`, the worker
passes each name through `record`.
"""

from local_cluster import LocalCluster, run_main

TASK_COUNT = 5
WORKER = """
    import os, uuid, tuplelog
    with tuplelog.open() as process:
        process.put_many([("task", index) for index in range({task_count})])
        for _ in range({task_count}):
            name = uuid.uuid4().hex
            with tuplelog.open(name=process.record(name) if {is_control} else name) as handle:
                _, index = handle.take(("task", int))
            process.put(("result", index))
            if process.incarnation == 1:
                os.kill(os.getpid(), 9)
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        source = WORKER.format(task_count=TASK_COUNT, is_control=is_control)
        program = cluster.write_program("worker.py", source)
        cluster.submit_job("ocean", 1, program, options=["--max-failures", "2"])
        state = cluster.wait_for_end("ocean", 90)
        tasks, results = (cluster.list_tuples("ocean", tag, "int") for tag in ("task", "result"))
        lost_count = TASK_COUNT - len(tasks) - len(results)
        return lost_count > 0, f"the job is {state}; {lost_count} taken tasks have no result"


run_main(run_scenario)
