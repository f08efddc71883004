"""A crash loop that saves three different checkpoints in each incarnation never fails its job.

`control` saves equal checkpoints. See journal/bugs/timestamp-hides-crash-loop.md.
"""

from local_cluster import LocalCluster, run_main, wait_until

MODEL = """
    import sys, time, tuplelog
    with tuplelog.open() as process:
        for _ in range(3):
            process.checkpoint(b"%d" % (time.time_ns() * int(sys.argv[1])), wait=True)
        with open("crashes", "a") as file:
            print("crash", file=file)
        raise RuntimeError("the first step always fails")
"""
# Above the 10 crashes that first checkpoints may hide, and --max-failures.
MAX_CRASH_COUNT = 15


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        model = cluster.write_program("model.py", MODEL)
        cluster.submit_job("job", 1, model, int(not is_control), options=("--max-failures", 2))

        def count_crashes() -> int:
            return len(cluster.read_lines("crashes"))

        wait_until(
            lambda: count_crashes() > MAX_CRASH_COUNT or cluster.get_job_state("job") == "failed",
            "the crashes",
        )
        state = cluster.get_job_state("job")
        return state != "failed", f"the job is {state} after {count_crashes()} crashes"


run_main(run_scenario)
