"""A worker runs 18 phases of 4 s, each on a further handle, and is killed in the next one.

Each handle saves every checkpoint that is due, and one at its end. These have 32 MB, which is over
5 MB for each second, so no `finish` flushes one. The successor replays all phases, which takes over
60 s. With `control`, the last checkpoint of each phase has `wait=True`.
"""

import os
import signal
import time

from local_cluster import LocalCluster, run_main, wait_until

PHASE_COUNT = 18
WORKER = """
    import os, sys, time, tuplelog

    for phase in range(int(sys.argv[1]) + 1):
        with tuplelog.open(name=f"phase-{phase}") as handle:
            step = handle.restored_checkpoint[0] if handle.restored_checkpoint else 0
            while step < 4:
                time.sleep(1)
                handle.put(("result", phase, step))
                step += 1
                if handle.is_checkpoint_due() or step == 4:
                    state = bytes([step]) * 32_000_000
                    handle.checkpoint(state, wait=step == 4 and sys.argv[2] == "True")
                if phase == int(sys.argv[1]):
                    with open(f"{os.path.dirname(__file__)}/pids", "a") as file:
                        print(os.getpid(), file=file)
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary, "--agents", "3", "--servers", "1", "--racks", "3") as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("job", 1, program, PHASE_COUNT, is_control)
        pid = wait_until(lambda: cluster.read_lines("pids"), "the last phase", 180)[0]
        os.kill(int(pid), signal.SIGKILL)
        start_time = time.monotonic()
        wait_until(lambda: cluster.read_lines("pids")[-1] != pid, "the recovery", 180)
        duration = time.monotonic() - start_time
        return duration > 60, f"the successor reached the last phase after {duration:.0f} s"


run_main(run_scenario)
