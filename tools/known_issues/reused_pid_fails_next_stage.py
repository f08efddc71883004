"""Another process gets the pid of a crashed stage, so a call of the next stage fails.

With `control`, the pid is not reused.
See journal/bugs/crash-record-follows-pid.md.
"""

import os
import sys

from local_cluster import LocalCluster, run_main

WORKER = """
    import os, pathlib, subprocess, sys, tuplelog
    if (pid := os.fork()) == 0:
        with tuplelog.open():
            sys.exit(1)
    os.wait()
    if sys.argv[1] == "reuse":
        pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
    subprocess.Popen(["sleep", "22"])
    with tuplelog.open(name="stage") as handle:
        handle.take(("missing",), timeout=23)
    tuplelog.open().finish()
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("ocean", 1, program, "new" if is_control else "reuse")
        state = cluster.wait_for_end("ocean", 35)
        output = cluster.run_command("job", "logs", "ocean").stdout
        has_failed = "own process crashed" in output
        assert has_failed or state == "finished", output
        return has_failed, f"the job is {state}; the call of the next stage failed: {has_failed}"


if "TUPLELOG_TEST_IN_NAMESPACE" not in os.environ:
    os.environ["TUPLELOG_TEST_IN_NAMESPACE"] = "1"
    unshare = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit $?']
    os.execvp("unshare", [*unshare, "init", sys.executable, *sys.argv])
run_main(run_scenario)
