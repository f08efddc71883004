"""A worker script runs a model that closes its process, waits 60 s, and runs `tuplelog tuple put`.

The job fails with a `Divergence` 30 s later, although no worker has restarted. With `control`, the
script waits 40 s, and runs the model again to its `finish`.
"""

from local_cluster import LocalCluster, run_main

MODEL = """
    import sys, tuplelog

    process = tuplelog.open()
    if sys.argv[1] == "last":
        process.put(("result", 2))
        process.finish()
    elif process.restored_checkpoint is None:
        process.put(("result", 1))
        process.checkpoint(b"1", wait=True)
    process.close()
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        model = f"{cluster.python} {cluster.write_program('model.py', MODEL)}"
        steps = [f"{model} first", f"sleep {40 if is_control else 60}"]
        steps += [f"{cluster.binary} tuple put marker 1", f"{model} last"]
        command = "sh", "-ec", "; ".join(steps)
        cluster.run_command("run", "--detach", "--space", "job", "-n", 1, "--", *command)
        state = cluster.wait_for_end("job", 130)
        return state != "finished", f"the job is {state}"


run_main(run_scenario)
