"""The program in `model | tee log` raises, while its child process waits on a further handle.

With `control`, there is no pipeline.
See journal/bugs/crash-record-follows-pid.md.
"""

from local_cluster import LocalCluster, run_main

WORKER = """
    import subprocess, sys, tuplelog
    if sys.argv[1:] == ["listener"]:
        with tuplelog.open(name="listener") as handle:
            handle.put(("ready",))
            handle.take(("stop",))
        sys.exit()
    with tuplelog.open() as process:
        child = subprocess.Popen([sys.executable, sys.argv[0], "listener"])
        process.take(("ready",))
        if process.incarnation == 1:
            raise OSError("a transient error")
        process.put(("stop",))
        assert child.wait() == 0
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        script = 'set -o pipefail; "$0" "$1"' + ("; exit $?" if is_control else " | tee log")
        command = ["bash", "-c", script, cluster.python, program]
        cluster.run_command("run", "--detach", "--space", "ocean", "--", *command)
        state = cluster.wait_for_end("ocean", 70)
        return state != "finished", f"the job is {state} within 70 s of the exception"


run_main(run_scenario)
