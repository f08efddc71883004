"""Further handles in two spaces must each be able to form a group with one name.

Each of two workers has a handle in the space `ocean` and one in `ice`, and both pairs use the group
name `tiles`. `control` gives the two groups different names.
"""

from local_cluster import LocalCluster, SetupError, run_main

PROGRAM = """
    import sys, tuplelog
    with tuplelog.open() as process:
        spaces = ("ocean", "ice")
        handles = [tuplelog.open(space=space, name=f"tile-{process.rank}") for space in spaces]
        for space, handle in zip(spaces, handles):
            name = f"{space}-tiles" if sys.argv[1] == "True" else "tiles"
            assert handle.allreduce(1, "sum", tuplelog.Group(name, process.rank, 2)) == 2
        for handle in handles:
            handle.finish()
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", PROGRAM)
        options = ("--space", "test", "-n", 2, "--max-failures", 2)
        command = (cluster.python, program, is_control)
        result = cluster.run_command("run", *options, "--", *command, check=False)
        output = result.stdout + result.stderr
        if result.returncode != 0 and "have formed the group" not in output:
            raise SetupError(output)
        return result.returncode != 0, output.strip().splitlines()[-1]


run_main(run_scenario)
