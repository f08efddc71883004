"""One `take_each` with many shapes of template must not take minutes.

A queue has 500,000 equal tuples. One call takes 1,024 of them, each with another shape. With
`control` all templates have one shape.
"""

import threading
import time

from cluster_support import Cluster, run_scenario

import tuplelog

TUPLE_COUNT, TEMPLATE_COUNT, FIELD_COUNT, TIMEOUT = 500_000, 1024, 10, 60


def check_duration(binary, directory, mode=None):
    cluster = Cluster(binary, directory, 3).start_all()
    process = tuplelog.open(cluster.client_file, "space", "taker")
    for _ in range(TUPLE_COUNT // 4000):
        process.put_many([("cell", 1, *[0] * FIELD_COUNT)] * 4000)
    masks = [0] * TEMPLATE_COUNT if mode == "control" else range(TEMPLATE_COUNT)
    templates = [
        ("cell", 1, *(int if mask >> bit & 1 else 0 for bit in range(FIELD_COUNT)))
        for mask in masks
    ]
    tuples, start_time = [], time.monotonic()
    thread = threading.Thread(
        target=lambda: tuples.extend(process.take_each(templates)), daemon=True
    )
    thread.start()
    thread.join(TIMEOUT)
    seconds = time.monotonic() - start_time
    return len(tuples) == TEMPLATE_COUNT, f"{len(tuples)} tuples were taken in {seconds:.0f} s"


run_scenario(check_duration)
