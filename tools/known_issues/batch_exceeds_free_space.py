"""A batch of small tuples must drain through a quota while a consumer takes them.

One `put_many` has 4,000 tuples of 30 kB (120 MB), under `--disk-quota 256MiB` with 150 MB live.
A consumer takes every tuple, and checkpoints when due. `control` puts batches of 100.
"""

import logging
import os
import threading
import time

from worker_testbed import run_scenario

TUPLE_COUNT, STALL_TIMEOUT = 4000, 60
QUOTA = "256MiB"
RESIDENT_MB = 150


def run_producer(process, batch_length):
    tuples = [("item", 0, index, os.urandom(30_000)) for index in range(TUPLE_COUNT)]
    for start in range(0, TUPLE_COUNT, batch_length):
        process.put_many(tuples[start : start + batch_length])
    process.finish()


def run_consumer(process, indexes):
    while len(indexes) < TUPLE_COUNT:
        if item := process.take(("item", 0, int, bytes), timeout=1):
            indexes.append(item[2])
        if process.is_checkpoint_due():
            process.checkpoint(b"state")


def check_drain(cluster, is_control):
    import tuplelog

    logging.basicConfig(level=logging.WARNING)
    cluster.server_options = ["--disk-quota", QUOTA]
    cluster.start_servers()
    with tuplelog.open(cluster.client_file, "test", "loader") as loader:
        for index in range(RESIDENT_MB):
            loader.put(("input", index, os.urandom(1_000_000)))
    indexes, start_time = [], time.monotonic()
    for target, argument in (run_consumer, indexes), (run_producer, 100 if is_control else 4000):
        process = tuplelog.open(cluster.client_file, "test", target.__name__)
        threading.Thread(target=target, args=(process, argument), daemon=True).start()
    taken_count, progress_time = 0, time.monotonic()
    while taken_count < TUPLE_COUNT and time.monotonic() - progress_time < STALL_TIMEOUT:
        time.sleep(0.5)
        if len(indexes) > taken_count:
            taken_count, progress_time = len(indexes), time.monotonic()
    print(cluster.run_command("status").stdout)
    seconds = time.monotonic() - start_time
    finding = f"{taken_count} of {TUPLE_COUNT} tuples were taken in {seconds:.0f} s"
    return indexes == list(range(TUPLE_COUNT)), finding


run_scenario(check_drain, None)
