"""A standby that makes calls must not be killed by the progress timeout.

A worker with `--standby --progress-timeout 5s` makes a call every 0.1 s, and has a second handle
that is idle. Its machine is killed after 25 s. `control` leaves out the second handle.
"""

import time

from worker_testbed import run_scenario, write_event


def run_worker(directory, mode):
    import tuplelog

    with tuplelog.open() as process:
        if mode != "control":
            further_handle = tuplelog.open(name="monitor")
            further_handle.put(("started", 1))
            further_handle.take(("started", 1))
        write_event(directory, "open")
        for step in range(10_000):
            time.sleep(0.1)
            process.put_and_take_each([("halo", step)], [("halo", step)])
            write_event(directory, "step", step=step)


def check_recovery(cluster, is_control):
    cluster.start_servers()
    for index in range(4):
        cluster.start_agent(index, 1, 1)
    mode = "control" if is_control else "trigger"
    cluster.submit_job(1, mode, options=["--standby", "--progress-timeout", "5s"])
    cluster.kill_machine(cluster.wait_for_event(90, "step", step=250)["machine"])
    crash_time, last_step = time.monotonic(), cluster.list_events("step")[-1]["step"]
    resumed = cluster.wait_for_event(100, "step", step=last_step + 1)
    seconds = (resumed["time"] if resumed else time.monotonic()) - crash_time
    time.sleep(8)
    print(cluster.run_command("job", "events", "job").stdout)
    start_count = len(cluster.list_events("open"))
    finding = f"{start_count} workers started, expected 2; it resumed after {seconds:.0f} s"
    return start_count == 2 and seconds <= 60, finding


run_scenario(check_recovery, run_worker)
