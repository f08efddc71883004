"""A daemon thread puts a random number through a further handle, while the main thread waits.

`process replay` exits with 0, although it has not replayed the log of that handle. With `control`,
the thread is no daemon.
"""

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import random, sys, threading, time, tuplelog

    def run_model():
        with tuplelog.open(name="model") as handle:
            time.sleep(2)
            handle.put(("sample", random.random()))
            handle.take(("stop",))
            handle.put(("done",))

    with tuplelog.open() as process:
        thread = threading.Thread(target=run_model, daemon=sys.argv[1] == "True")
        thread.start()
        process.take(("done",))
        thread.join()
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("job", 1, program, not is_control)
        wait_until(lambda: cluster.list_tuples("job"), "the put", interval=0.5)
        command = "process", "replay", "worker-0", "--space", "job", "--", cluster.python, program
        result = cluster.run_command(*command, not is_control, check=False)
        message = f"the replay exited with {result.returncode}: {result.stderr.splitlines()[-1:]}"
        return result.returncode == 0, message


run_main(run_scenario)
