"""A worker runs a spin-up of 75 s on a further handle, which saves each due checkpoint of 20 MB.

Live tuples keep the memory pressure of the server at `high`, so the `finish` of the handle flushes
no checkpoint. The worker is killed later, and its successor replays the whole spin-up. With
`control`, there are no such tuples.
"""

import os
import signal
import subprocess
import time

from local_cluster import LocalCluster, run_main, wait_until

FILLER = """
    import sys, tuplelog

    with tuplelog.open(space="backlog", name=f"filler-{sys.argv[1]}") as process:
        process.put_many([("backlog", index) for index in range(2000)])
"""
WORKER = """
    import os, time, tuplelog

    with tuplelog.open(name="spin-up") as handle:
        step = int(handle.restored_checkpoint or 0)
        while step < 75:
            time.sleep(1)
            handle.put(("result", step))
            step += 1
            if handle.is_checkpoint_due() or step == 75:
                handle.checkpoint((b"%d" % step).ljust(20_000_000))
    with tuplelog.open() as process:
        step = int(process.restored_checkpoint or 0)
        while True:
            time.sleep(1)
            process.put(("step", step))
            step += 1
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % step)
                with open(f"{os.path.dirname(__file__)}/pids", "a") as file:
                    print(os.getpid(), file=file)
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    options = "--agents", "3", "--servers", "1", "--racks", "3", "--", "--memory-limit", "16MiB"
    with LocalCluster(binary, *options) as cluster:

        def get_pressure() -> str:
            return cluster.query_json("status")["servers"][0]["pressure"]

        filler, batch_count = cluster.write_program("filler.py", FILLER), 0
        while not is_control and get_pressure() == "normal":
            command = [cluster.python, filler, str(batch_count)]
            subprocess.run(command, env=cluster.environment, check=True, timeout=60)
            batch_count += 1
            time.sleep(0.3)
        cluster.submit_job("job", 1, cluster.write_program("worker.py", WORKER))
        pid = wait_until(lambda: cluster.read_lines("pids"), "the end of the spin-up", 180)[0]
        pressure, lines = get_pressure(), cluster.run_command("status").stdout.splitlines()
        warnings = [line for line in lines if line.startswith(("Warning", "Problem"))]
        os.kill(int(pid), signal.SIGKILL)
        start_time = time.monotonic()
        wait_until(lambda: cluster.read_lines("pids")[-1] != pid, "the recovery", 180)
        duration = time.monotonic() - start_time
        return duration > 60, f"pressure {pressure}, recovery {duration:.0f} s, {warnings}"


run_main(run_scenario)
