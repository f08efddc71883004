"""The logs of finished handles are freed although their worker opens its own process again.

A worker takes each task of 1 MB through a handle of its own, and saves a waited checkpoint after
each batch of 10. It then waits for the next batch with an alarm, opens its process again, and saves
three more checkpoints. No handle is replayed, and at most one batch is live.

Cause: since e550e134, `detach_retained_handles` gives these handles epoch 0, so `is_of_worker` in
`list_obsolete_handles` excludes them until the own process finishes. With `control`, the wait has a
timeout.
"""

import time

from local_cluster import LocalCluster, run_main

BATCH_COUNT, TIMEOUT = 30, 120
WORKER = """
    import signal, sys, tuplelog

    def raise_timeout(*_):
        raise TimeoutError

    def run_batches():
        with tuplelog.open() as process:
            batch = int(process.restored_checkpoint or 0)
            if batch > 0:
                process.take(("idle", 0), timeout=0.5)
            while batch < int(sys.argv[1]):
                for _ in range(3):
                    process.try_read(("idle", 0))
                    process.checkpoint(b"%d" % batch, wait=True)
                for index in range(10):
                    process.put(("task", bytes([index]) * 1_000_000))
                    with tuplelog.open(name=f"task-{batch}-{index}") as handle:
                        handle.take(("task", bytes))
                batch += 1
                process.checkpoint(b"%d" % batch, wait=True)
                with open("progress", "a") as file:
                    print(batch, file=file)
                if sys.argv[2] == "False":
                    signal.setitimer(signal.ITIMER_REAL, 0.05)
                process.take(("idle", 0), timeout=0.5)

    signal.signal(signal.SIGALRM, raise_timeout)
    while True:
        try:
            run_batches()
            break
        except TimeoutError:
            pass
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    options = "--agents", "1", "--servers", "1", "--", "--disk-quota", "256MiB"
    with LocalCluster(binary, *options) as cluster:
        program = cluster.write_program("worker.py", WORKER)
        cluster.submit_job("job", 1, program, BATCH_COUNT, is_control)
        start_time = time.monotonic()
        state = cluster.wait_for_end("job", TIMEOUT)
        count, duration = len(cluster.read_lines("progress")), time.monotonic() - start_time
        lines = cluster.run_command("job", "logs", "job").stdout.splitlines()[-1:]
        message = f"{count} of {BATCH_COUNT} batches after {duration:.0f} s, job {state}; {lines}"
        return state != "finished", message


run_main(run_scenario)
