"""A job script that ignores the exit code 75 of `suspend` runs its next stage too early.

The worker is `model; next-stage`, and `control` makes it `model && next-stage`.
See journal/bugs/suspend-runs-next-stage.md.
"""

from local_cluster import LocalCluster, run_main

MODEL = """
    import tuplelog
    with tuplelog.open() as process:
        if not process.restored_checkpoint:
            process.suspend(b"state")
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        model = f"{cluster.python} {cluster.write_program('model.py', MODEL)}"
        script = f"{model} {'&&' if is_control else ';'} echo ran >> next-stage"
        cluster.run_command("run", "--space", "job", "--", "sh", "-c", script)
        run_count = len(cluster.read_lines("next-stage"))
        return run_count != 1, f"runs of the next stage: {run_count}"


run_main(run_scenario)
