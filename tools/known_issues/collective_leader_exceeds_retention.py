"""An `allreduce` whose result is far below the retention limit must not give `RetentionLimit`.

12 ranks reduce 3 MiB under a limit of 24 MiB, and save a checkpoint after every step.
With `control`, there are 4 ranks.
"""

from local_cluster import LocalCluster, run_main, wait_until

MODEL = """
    import numpy, tuplelog
    with tuplelog.open() as process:
        for step in range((process.restore_variables() or {"step": 0})["step"], 3):
            process.allreduce(numpy.ones(3 << 17), "sum")
            process.checkpoint({"step": step + 1}, wait=True)
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("model.py", MODEL)
        cluster.submit_job(
            "ocean", 4 if is_control else 12, program, options=("--retention-limit", "24MiB")
        )
        wait_until(lambda: cluster.get_job_state("ocean") in ("failed", "finished"), "the end", 120)
        logs = cluster.run_command("job", "logs", "ocean").stdout.splitlines()
        errors = [line for line in logs if "RetentionLimitError" in line]
        state = cluster.get_job_state("ocean")
        return state != "finished", f"the job is {state}; {errors[-1:]}"


if __name__ == "__main__":
    run_main(run_scenario)
