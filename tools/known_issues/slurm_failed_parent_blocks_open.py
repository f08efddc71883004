"""The parent fails, and the allocation idles while a finished child worker waits in `open`.

The exit path of `run_job` calls `wait_for_finishing_workers 0`, which suspends the child jobs and
ignores `has_blocked_open`. With `control`, the child writes its result without a further handle.
"""

import time
from pathlib import Path

from slurm_support import run_main, scenarios, slurm, wait_for_end, wait_until


def run_scenario(is_control: bool) -> tuple[bool, str]:
    slurm.SlurmCluster(1)
    program = scenarios.WRITING_CHILD_PROGRAM.replace('("stop")', '("stop"); os._exit(1)')
    if not is_control:
        late_open = 'tuplelog.open(name="writer").finish(); Path("result")'
        program = program.replace('Path("result")', late_open)
    job_id = scenarios.start_job(program, 1, "--time=10")
    assert wait_until(Path("finished").exists, 60)
    Path("stop").touch()
    assert wait_until(lambda: "finished workers to exit" in slurm.read_output(), 100)
    time.sleep(3)
    Path("write").touch()
    state, has_result = wait_for_end(job_id, 30)["JobState"], Path("result").exists()
    jobs = slurm.query_cluster("job", "list") if state == "RUNNING" else []
    rows = [(job["state"], job.get("has_blocked_open")) for job in jobs]
    return not has_result, f"the Slurm job is {state}, {has_result=}, jobs: {rows}"


if __name__ == "__main__":
    run_main(run_scenario)
