"""A worker computes in two threads, each with a further handle that stops cooperatively. Its main
thread only holds the assigned process and joins them. The job is suspended and resumed. A
thread dies, and the main thread then finishes the assigned process.

Expected: all 200 steps are done when the job finishes. `control` does not suspend.
"""

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import threading, time, tuplelog
    def compute(name):
        with tuplelog.open(name=name) as handle:
            state = handle.restored_checkpoint
            for step in range(int(state or 0), 100):
                if handle.is_suspend_requested():
                    handle.suspend(str(step).encode())
                elif handle.is_checkpoint_due():
                    handle.checkpoint(str(step).encode())
                time.sleep(0.1)
                handle.put(("step", step))
    with tuplelog.open() as process:
        names = [f"tile-{process.rank}-{index}" for index in range(2)]
        threads = [threading.Thread(target=compute, args=[name]) for name in names]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        cluster.submit_job("ocean", 1, cluster.write_program("worker.py", WORKER))
        wait_until(lambda: cluster.list_tuples("ocean", "step", "int"), "the first step")
        if not is_control:
            for arguments in [("suspend", "ocean", "--timeout", "3s"), ("resume", "ocean")]:
                print(cluster.run_command("job", *arguments, check=False))
        state = cluster.wait_for_end("ocean", 90)
        result = cluster.run_command("job", "attach", "ocean", check=False)
        print(result.stdout[-500:], cluster.run_command("process", "list").stdout)
        step_count = len(cluster.list_tuples("ocean", "step", "int"))
        message = f"{state}, `job attach` exits with {result.returncode}, {step_count} of 200 steps"
        return step_count != 200, message


run_main(run_scenario)
