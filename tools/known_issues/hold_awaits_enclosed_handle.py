"""A further handle `stage` runs a task on another handle, saves a checkpoint, and finishes.

The job is suspended and resumed. The hold waits 30 s for the handle of the task, which no worker
opens again. With `control`, `stage` saves no checkpoint, so the successor replays the task.
"""

import time

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import os, sys, time, tuplelog

    directory = os.path.dirname(__file__)
    with tuplelog.open() as process:
        with tuplelog.open(name="stage") as stage:
            if stage.restored_checkpoint is None:
                with tuplelog.open(name="task") as task:
                    task.put(("result", 1))
                stage.put(("result", 2))
                if sys.argv[1] == "False":
                    stage.checkpoint(b"task is done", wait=True)
        with open(f"{directory}/starts", "a") as file:
            print(os.getpid(), file=file)
        process.take(("continue",))
        process.put(("result", 3))
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("job", 1, program, is_control)
        wait_until(lambda: cluster.read_lines("starts"), "the end of the stage")
        cluster.run_command("job", "suspend", "job", "--timeout", "0s")
        cluster.run_command("tuple", "put", "--space", "job", "continue")
        start_time = time.monotonic()
        cluster.run_command("job", "resume", "job")
        state = cluster.wait_for_end("job", 90)
        duration = time.monotonic() - start_time
        return state != "finished" or duration > 20, f"the job is {state} after {duration:.0f} s"


run_main(run_scenario)
