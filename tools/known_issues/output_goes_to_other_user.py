"""The output of a worker must not go to a directory that another user has created in `/tmp`.

The directory changes its owner after `run` has checked it, which is what an agent sees on a
machine that does not share it. The worker then restarts. `control` keeps the owner.
"""

import os
import signal

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import os, time

with open("pids", "a") as file:
    print(os.getpid(), file=file)
time.sleep(600)
"""


def check_output_directory(binary, is_control):
    with LocalCluster(binary) as cluster:
        directory = cluster.root / "tmp/output"
        directory.parent.mkdir()
        directory.parent.chmod(0o1777)
        program = cluster.write_program("worker.py", PROGRAM)
        cluster.submit_job("test", 1, program, options=["--output-dir", directory])
        [pid] = wait_until(lambda: cluster.read_lines("pids"), "the first start")
        old_paths = set(directory.iterdir())
        if not is_control:
            os.chown(directory, 12345, -1)
        os.kill(int(pid), signal.SIGKILL)
        wait_until(lambda: len(cluster.read_lines("pids")) == 2, "the second start")
        file_count, owner_id = len(set(directory.iterdir()) - old_paths), directory.stat().st_uid
        message = f"{file_count} new files are in a directory of user id {owner_id}"
        return file_count > 0 and owner_id != os.geteuid(), message


run_main(check_output_directory)
