"""A program gets SIGKILL late in its replay, and its launcher reports that as an exit code.

The successor repeats the whole replay, although that had saved checkpoints. The launcher here is a
shell that exits with the signal number, as `mpiexec` does. `control` has no launcher.
"""

import sys

from local_cluster import LocalCluster, run_main

PROGRAM = """
    import os, signal, time, tuplelog
    with tuplelog.open() as process:
        first_step = int(bytes(process.restored_checkpoint or b"0"))
        with open("starts", "a") as file:
            print(first_step, file=file)
        for step in range(first_step, 12):
            if (process.incarnation, step) in [(1, 10), (2, 8)]:
                os.kill(os.getpid(), signal.SIGKILL)
            process.put(("result", step))
            if process.incarnation == 2:
                time.sleep(1)
                process.checkpoint(str(step + 1).encode())
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary, "--servers", "3", "--agents", "3") as cluster:
        program = cluster.write_program("model.py", PROGRAM)
        script = 'exec "$@"' if is_control else '"$@"; exit $(($? % 128))'
        command = ["sh", "-c", script, "sh", sys.executable, program]
        cluster.run_command("run", "--space", "job", "-n", 1, "--", *command)
        steps = cluster.read_lines("starts")
        return steps[2] == "0", f"the incarnations restored the steps {steps}"


run_main(run_scenario)
