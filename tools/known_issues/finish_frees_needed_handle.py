"""A worker opens and finishes the handle `setup` at each start.

While its job is suspended, `process finish setup` exits with 0 without `--force`. The resumed job
gets `AlreadyFinished`, and fails. With `control`, that command is omitted.
"""

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import tuplelog

with tuplelog.open() as process:
    with tuplelog.open(name="setup") as handle:
        handle.put(("grid", 0))
    open("done", "w").close()
    process.take(("continue", 0))
"""


def run_finish(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        cluster.submit_job("ocean", 1, cluster.write_program("worker.py", PROGRAM))
        wait_until((cluster.root / "done").exists, "the finish of the handle")
        cluster.run_command("job", "suspend", "ocean")
        if not is_control:
            cluster.run_command("process", "finish", "setup", "--space", "ocean", check=False)
        cluster.run_command("tuple", "put", "--space", "ocean", "continue", 0)
        cluster.run_command("job", "resume", "ocean")
        status = cluster.run_command("job", "attach", "ocean", check=False).returncode
        return status != 0, f"`job attach` exits with {status}"


run_main(run_finish)
