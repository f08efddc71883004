"""A suspended job is updated to a changed program, which opens a further handle only after 40 s and
then diverges on it.

Expected: the job fails with nothing changed. With `control`, it opens that handle at once.
"""

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import os, sys, threading, time, tuplelog
    version, delay = sys.argv[1], float(sys.argv[2])
    def run_tile():
        try:
            time.sleep(delay if not os.path.exists("diverged") else 0)
            with tuplelog.open(name="tile") as handle:
                handle.put(("tile", version))
                handle.take(("stop",))
        except tuplelog.Error:
            open("diverged", "w").close()
            os._exit(1)
    with tuplelog.open() as process:
        threading.Thread(target=run_tile).start()
        process.put(("started",))
        if version == "new":
            process.put(("result", version))
        time.sleep(600)
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("ocean", 1, program, "old", 0, options=["--max-failures", "1"])
        for template in [("tile", "str"), ("started",)]:
            wait_until(lambda it=template: cluster.list_tuples("ocean", *it), "the first calls")
        cluster.run_command("job", "suspend", "ocean", "--timeout", "0s")
        command = [cluster.python, program, "new", 0 if is_control else 40]
        cluster.run_command("job", "update", "ocean", "--", *command)
        cluster.run_command("job", "resume", "ocean")
        state = cluster.wait_for_end("ocean", 90)
        results = cluster.list_tuples("ocean", "result", "str")
        return bool(results), f"the job is {state}; the new program has put {results}"


run_main(run_scenario)
