"""A cooperative stop times out while rank 1 saves. It is retried during the replay of that rank.

Expected: both ranks stop in one step, so the job can be branched. With `control`, the retry follows
that replay.
"""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, run_main, wait_until

WORKER = """
    import os, time, tuplelog
    def append_line(name):
        with open(name, "a") as file:
            print(file=file)
    with tuplelog.open() as process:
        while not process.allreduce(int(process.is_suspend_requested()), "max"):
            append_line("steps")
            time.sleep(0.2)
        append_line(f"stops-{process.rank}")
        while process.rank == 1 and not os.path.exists("saved"):
            time.sleep(0.05)
        process.suspend(b"state")
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        cluster.submit_job("job", 2, cluster.write_program("worker.py", WORKER))
        wait_until(lambda: cluster.read_lines("steps"), "the first step")
        cluster.run_command("job", "suspend", "job", "--timeout", "5s")
        step_count = len(cluster.read_lines("steps"))
        cluster.run_command("job", "resume", "job")
        wait_until(lambda: len(cluster.read_lines("stops-1")) == 2, "the replay of rank 1")
        wait_until(lambda: not cluster.query_json("status")["replay_barriers"], "an open barrier")
        if is_control:
            (cluster.root / "saved").touch()
            wait_until(lambda: len(cluster.read_lines("steps")) > step_count, "a new step")
        with ThreadPoolExecutor() as executor:
            executor.submit(cluster.run_command, "job", "suspend", "job", "--timeout", "15s")
            wait_until(lambda: cluster.get_job_state("job") != "running", "the suspension")
            (cluster.root / "saved").touch()
        result = cluster.run_command("job", "branch", "job", "copy", check=False)
        return result.returncode != 0, f"the branch exits with {result.returncode}: {result.stderr}"


run_main(run_scenario)
