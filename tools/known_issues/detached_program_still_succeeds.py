"""A job whose wrapper detaches its program does not report success without any work.

`run` still exits with 0 and has no result in two cases:
- `put`: the wrapper runs `tuplelog tuple put` before it detaches the program.
- `crash`: the detached program fails within 2 s and before its open, as by an ImportError.

Cause (tuplelog-agent/src/shim/mod.rs): `is_unopened` is false after the open of any
handle, also that of a shell command, whereas the control shard asks only about the worker's own
process. And the shim reaps the detached program, but ignores its exit status.

`control` runs the program in the foreground.
"""

import sys

from local_cluster import LocalCluster, run_main

PROGRAM = """
    import tuplelog

    with tuplelog.open() as process:
        process.put(("result", 1))
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", PROGRAM)
        launch = f"exec {'' if is_control else 'setsid'} {sys.executable}"
        scripts = {
            "put": f"{cluster.binary} tuple put input 1 && {launch} {program}",
            "crash": f"{launch} -c 'import missing_module'",
        }
        outcomes = {}
        for space, script in scripts.items():
            result = cluster.run_command(
                "run", "--space", space, "--", "sh", "-c", script, check=False
            )
            outcomes[space] = (result.returncode, len(cluster.list_tuples(space, "result", "int")))
        return (0, 0) in outcomes.values(), f"(exit status, result count): {outcomes}"


run_main(run_scenario)
