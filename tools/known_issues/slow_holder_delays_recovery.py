"""A recovery must not wait for a slow download if a replay is faster.

A worker checkpoints 80 MB when that is due. Its machine is killed, and the agent of its successor
has `--checkpoint-rate 1MB`. `control` leaves that option out.
"""

import os
import time

from worker_testbed import run_scenario, write_event


def run_worker(directory):
    import tuplelog

    padding = os.urandom(80_000_000)
    with tuplelog.open() as process:
        step = int((process.restored_checkpoint or b"0")[:10])
        write_event(directory, "open", step=step)
        while True:
            time.sleep(0.2)
            step += 1
            process.put_and_take_each([("halo", step)], [("halo", step)])
            write_event(directory, "step", step=step)
            if process.is_checkpoint_due():
                process.checkpoint(b"%10d" % step + padding)
                write_event(directory, "checkpoint", step=step)


def check_recovery_time(cluster, is_control):
    cluster.start_servers()
    for index in range(3):
        cluster.start_agent(index, 1, 0)
    cluster.submit_job(1)
    machine = cluster.wait_for_event(60, "open")["machine"]
    # Another job occupies the slots of the holders, so the successor has to download its copy.
    cluster.run_command("run", "--detach", "--space", "other", "-n", 2, "--", "sleep", 400)
    assert cluster.wait_for_event(60, "step", step=60)
    checkpoint_count = len(cluster.list_events("checkpoint"))
    while len(cluster.list_events("checkpoint")) == checkpoint_count:
        time.sleep(0.05)
    time.sleep(1.5)
    cluster.kill_machine(machine)
    crash_time, last_step = time.monotonic(), cluster.list_events("step")[-1]["step"]
    options = [] if is_control else ["--checkpoint-rate", "1MB"]
    cluster.start_agent(3, 1, 0, extra_options=options)
    resumed = cluster.wait_for_event(61, "step", step=last_step + 1)
    seconds = (resumed["time"] if resumed else time.monotonic()) - crash_time
    print(*(cluster.directory / "a3.log").read_text().splitlines()[-8:], sep="\n")
    if not resumed:
        open_count = len(cluster.list_events("open"))
        return False, f"it has not resumed after {seconds:.0f} s; {open_count} opens have returned"
    return seconds <= 60, (
        f"it crashed at step {last_step}, restored step {cluster.list_events('open')[-1]['step']}, "
        f"and resumed after {seconds:.0f} s, expected at most 60 s"
    )


run_scenario(check_recovery_time, run_worker)
