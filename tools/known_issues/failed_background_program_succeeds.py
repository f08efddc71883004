"""A wrapper starts its program with `&`. The program fails before its open, and the wrapper exits.

The shell has reaped the program, so the agent sees only the exit status 0 of the wrapper. `run`
exits with 0, although no work was done. With `control`, the wrapper ends with `wait $!`.
"""

import shlex

from local_cluster import LocalCluster, run_main


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        script = f"{shlex.quote(cluster.python)} -c 'import missing_module' & wait"
        if is_control:
            script += " $!"
        result = cluster.run_command("run", "--space", "job", "--", "sh", "-c", script, check=False)
        return result.returncode == 0, f"`run` exited with {result.returncode}"


run_main(run_scenario)
