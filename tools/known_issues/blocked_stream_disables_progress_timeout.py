"""The main thread hangs, while another thread waits in `take` on its own stream.

Expected: `--progress-timeout 5s` replaces the worker. With `control`, that thread does not wait.
"""

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import sys, threading, time, tuplelog
    def listen():
        with tuplelog.open(stream=1) as handle:
            handle.complete_restore()
            sys.argv[1] == "listener" and handle.take(("stop",))
    with tuplelog.open(stream=0) as process:
        process.complete_restore()
        thread = threading.Thread(target=listen)
        thread.start()
        process.put(("step", 0))
        if process.incarnation == 1:
            print("hung", file=open("events", "a"), flush=True)
            time.sleep(600)
        process.put(("stop",))
        thread.join()
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        mode = "none" if is_control else "listener"
        cluster.submit_job(
            "ocean", 1, program, mode, options=["--progress-timeout=5s", "--stream-count=2"]
        )
        wait_until(lambda: cluster.read_lines("events"), "the hang")
        state = cluster.wait_for_end("ocean", 60)
        print(cluster.run_command("process", "list").stdout)
        return state != "finished", f"the job is {state} within 60 s of the hang"


run_main(run_scenario)
