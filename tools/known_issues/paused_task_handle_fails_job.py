"""A worker opens a further handle for each task, and all of them use one restart file.

Its machine pauses in the second task. Each successor replays the first task, and is refused the
path instead of waiting for its lock, so the job fails. With `control`, the machine pauses in the
first task.
"""

import signal
import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, send_signal, wait_until, write_event


def run_worker(directory: Path, paused_index: str) -> None:
    import tuplelog

    path = directory / "model.restart"
    with tuplelog.open() as process:
        for index in range(int(process.restored_checkpoint or 0), 3):
            with tuplelog.open(name=f"task-{index}") as handle:
                handle.restore_file(path)
                handle.put(("result", index))
                if index == int(paused_index):
                    write_event(directory, "computing")
                    time.sleep(2)
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % (index + 1))


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 2, 2)
    cluster.submit_job(1, 0 if is_control else 1)
    pids = cluster.list_machine_pids(cluster.wait_for_event(60, "computing")["machine"])
    send_signal(pids, signal.SIGSTOP)

    def get_final_state() -> str | None:
        state = cluster.get_json("job", "list")[0]["state"]
        return state if state in ("failed", "finished") else None

    wait_until(get_final_state, 60, 1)
    send_signal(pids, signal.SIGCONT)
    state = wait_until(get_final_state, 60, 1)
    last_lines = cluster.run_command("job", "logs", "job").stdout.splitlines()[-1:]
    return state == "finished", f"the job is {state}; {last_lines}"


run_scenario(run_test, run_worker)
