"""The program of a suspended job is edited, under the same command. It then opens a further handle
only after 40 s, and diverges on it.

Expected: the job fails with nothing changed. With `control`, it opens that handle at once.
"""

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import os, threading, time, tuplelog
    version, delay = "{version}", {delay}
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
        program = cluster.write_program("worker.py", WORKER.format(version="old", delay=0))
        cluster.submit_job("ocean", 1, program, options=["--max-failures", "1"])
        for template in [("tile", "str"), ("started",)]:
            wait_until(lambda it=template: cluster.list_tuples("ocean", *it), "the first calls")
        cluster.run_command("job", "suspend", "ocean", "--timeout", "0s")
        delay = 0 if is_control else 40
        cluster.write_program("worker.py", WORKER.format(version="new", delay=delay))
        cluster.run_command("job", "resume", "ocean")
        state = cluster.wait_for_end("ocean", 90)
        results = cluster.list_tuples("ocean", "result", "str")
        return bool(results), f"the job is {state}; the new program has put {results}"


run_main(run_scenario)
