"""The main thread calls `sys.exit(1)`, while another thread waits in `take` on its own stream.

Expected: the worker is restarted. With `control`, its own handle is in a `with` statement.
"""

from local_cluster import LocalCluster, run_main

WORKER = """
    import contextlib, sys, threading, tuplelog
    def listen():
        with tuplelog.open(stream=1) as handle:
            handle.complete_restore()
            handle.take(("stop",))
    process = tuplelog.open(stream=0)
    process.complete_restore()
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
        mode = "with" if is_control else "plain"
        cluster.submit_job("ocean", 1, program, mode, options=["--stream-count=2"])
        state = cluster.wait_for_end("ocean", 60)
        return state != "finished", f"the job is {state} within 60 s of `sys.exit`"


run_main(run_scenario)
