"""A successor opens a name that was `AlreadyFinished` for a promoted standby, and diverges.

The worker skips a duplicate task when the open of its name is refused. Its machine is killed after
the first task. The standby saves a waited checkpoint, skips the duplicate, and is killed too.

Cause: `standby_handles::check_open` refuses the open in the client, also after the promotion, so
the control shard never sets `was_refused`. The control has no `--standby`.
"""

import signal
import time
from pathlib import Path

from worker_testbed import Cluster, run_scenario, send_signal, wait_until, write_event


def run_worker(directory: Path) -> None:
    import tuplelog

    with tuplelog.open() as process:
        for step in range(int(process.restored_checkpoint or 0), 2):
            try:
                with tuplelog.open(name="task") as handle:
                    handle.put(("result",))
                process.put(("done", step))
            except tuplelog.AlreadyFinishedError:
                process.put(("duplicate", step))
            write_event(directory, "step", step=step)
            time.sleep(3)
            process.checkpoint(b"%d" % (step + 1), wait=True)


def run_test(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    def get_state() -> str:
        return cluster.get_json("job", "list")[0]["state"]

    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 1)
    cluster.submit_job(1, options=["--max-failures", "2"] + ([] if is_control else ["--standby"]))
    machine = cluster.wait_for_event(60, "step", step=0)["machine"]
    time.sleep(1.5)
    cluster.kill_machine(machine)
    send_signal([cluster.wait_for_event(60, "step", step=1)["pid"]], signal.SIGKILL)
    wait_until(lambda: get_state() in ("finished", "failed"), 60, 0.5)
    lines = cluster.run_command("job", "logs", "job").stdout.splitlines()[-1:]
    return get_state() == "finished", f"the job is {get_state()}; {lines}"


run_scenario(run_test, run_worker)
