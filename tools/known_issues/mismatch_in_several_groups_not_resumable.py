"""After a job has failed with a `Collective` error, the corrected program must resume.

An ensemble has two members of two ranks, and rank 0 of each calls the wrong reduction. The last
rank of the second member computes for 40 s before it, so the first member fails the job earlier.
With `control`, it computes for 0 s.
"""

import time

from local_cluster import LocalCluster, SetupError, run_main, wait_until

MODEL = """
    import os, sys, time, tuplelog
    with tuplelog.open() as process:
        member = tuplelog.Group("member", [process.rank & ~1, process.rank | 1])
        process.barrier(member)
        time.sleep(float(sys.argv[1]) if process.rank == 3 else 0)
        operation = "max" if process.rank % 2 == 0 and "IS_CORRECTED" not in os.environ else "sum"
        process.put(("total", process.rank, process.allreduce(1, operation, member)))
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:

        def wait_for_stop():
            wait_until(
                lambda: cluster.get_job_state("ocean") in ("failed", "finished"),
                "the end of the job",
                150,
                interval=0.3,
            )
            logs = cluster.run_command("job", "logs", "ocean").stdout
            return cluster.get_job_state("ocean"), logs

        program = cluster.write_program("model.py", MODEL)
        cluster.submit_job("ocean", 4, program, 0 if is_control else 40)
        start = time.monotonic()
        state, logs = wait_for_stop()
        if state != "failed" or "correct the program and resume" not in logs:
            raise SetupError(f"the first execution is {state}: {logs}")
        message = f"the job failed after {time.monotonic() - start:.0f} s; "
        cluster.run_command("job", "update", "ocean", "--env", "IS_CORRECTED=1")
        cluster.run_command("job", "resume", "ocean")
        state, logs = wait_for_stop()
        divergences = [line for line in logs.splitlines() if "DivergenceError" in line]
        message += f"the corrected job is {state}; {divergences[-1:]}"
        return state != "finished", message


if __name__ == "__main__":
    run_main(run_scenario)
