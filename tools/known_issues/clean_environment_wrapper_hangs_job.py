"""A job whose wrapper drops TUPLELOG_ASSIGNMENT runs, or fails with a cause.

Promise: `open` uses the five variables that `tuplelog run` sets (docs/coding/api.md), and a worker
that is killed before `finish` is restarted (docs/operating/jobs.md).

The wrapper cleans the environment, as a container does, creates a PID namespace, and
passes on those five. The agent kills the worker at its `open`, and never restarts it. The job and
the process stay `running` for good, with no event, no failure, no output, and `healthy` true.

Cause: without TUPLELOG_ASSIGNMENT, the open counts as that of a worker started by
hand. `open_process` (tuplelog-state/src/control/processes.rs) unassigns the process, so the agent
kills its worker, which is the opener. Nothing notices that this incarnation is dead. The client
would refuse the open, but does not see its shim.

`control` passes on every TUPLELOG_* variable.
"""

from local_cluster import LocalCluster, run_main

WRAPPER = """
    import os, sys

    names = [f"TUPLELOG_{name}" for name in ("CLUSTER", "SPACE", "PROCESS", "RANK", "SIZE")]
    if sys.argv[2] == "all":
        names = [name for name in os.environ if name.startswith("TUPLELOG_")]
    environment = {name: os.environ[name] for name in names}
    environment["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", sys.executable, sys.argv[1]]
    os.execvpe(command[0], command, environment)
"""
PROGRAM = """
    import time
    import tuplelog

    with tuplelog.open() as process:
        time.sleep(2)
        process.put(("result", 1))
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        wrapper = cluster.write_program("wrapper.py", WRAPPER)
        program = cluster.write_program("worker.py", PROGRAM)
        cluster.submit_job("job", 1, wrapper, program, "all" if is_control else "documented")
        state = cluster.wait_for_end("job", 65)
        status = cluster.query_json("status")
        return state == "running", (
            f"job {state}; results {cluster.list_tuples('job')}; problems {status['problems']};"
            f" warnings {status['warnings']}"
        )


run_main(run_scenario)
