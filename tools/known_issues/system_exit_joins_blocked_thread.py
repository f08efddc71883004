"""The main thread calls `sys.exit(1)`, while another thread waits in `take` on a further handle.

Expected: the worker is restarted. With `control`, its own handle is in a `with` statement.
"""

from local_cluster import LocalCluster, run_main

WORKER = """
    import contextlib, sys, threading, tuplelog
    def listen():
        with tuplelog.open(name="listener") as handle:
            handle.take(("stop",))
    process = tuplelog.open()
    with process if sys.argv[1] == "with" else contextlib.nullcontext():
        thread = threading.Thread(target=listen)
        thread.start()
        if process.incarnation == 1:
            sys.exit(1)
        process.put(("stop",))
        thread.join()
        process.finish()
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("ocean", 1, program, "with" if is_control else "plain")
        state = cluster.wait_for_end("ocean", 60)
        return state != "finished", f"the job is {state} within 60 s of `sys.exit`"


run_main(run_scenario)
