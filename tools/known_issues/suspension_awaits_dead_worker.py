"""One of two machines dies, and the cluster has no slot for its process. Then `job suspend`.

Expected: the suspension ends once the survivor has stopped, as nothing else can checkpoint.
`control` provides a spare slot.
"""

import time

from worker_testbed import run_scenario, wait_until, write_event


def run_worker(directory):
    import tuplelog

    with tuplelog.open() as process:
        step = (process.restore_variables() or {"step": 0})["step"]
        write_event(directory, "opened")
        while True:
            process.put(("step", process.rank, step))
            process.take(("step", process.rank, step))
            step += 1
            if process.is_checkpoint_due():
                process.checkpoint({"step": step})
            time.sleep(0.2)


def run_test(cluster, is_control):
    cluster.server_count = 1
    cluster.start_servers()
    cluster.start_agent(0, 1, int(is_control))
    cluster.start_agent(1, 1, 0)
    cluster.submit_job(2)
    assert wait_until(lambda: len(cluster.list_events("opened")) == 2, 60)
    time.sleep(3)
    cluster.kill_machine("a1")
    time.sleep(18)
    started_at = time.monotonic()
    result = cluster.run_command("job", "suspend", "job", "--timeout", "45s")
    seconds = time.monotonic() - started_at
    assert result.returncode == 0, result.stderr
    return seconds < 20, f"`job suspend --timeout 45s` took {seconds:.0f} s"


run_scenario(run_test, run_worker)
