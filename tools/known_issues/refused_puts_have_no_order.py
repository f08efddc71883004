"""On full disks, no put may wait much longer than its turn.

100 producers put tuples of 1 MB under `--disk-quota 256MiB`. Once the disks are full, a consumer
takes 1,000 of them, which is 10 for each producer. No put may be overtaken by more than 500
others. With `control` the quota is 4 GiB.
"""

import itertools
import threading
import time

from cluster_support import Cluster, run_scenario

import tuplelog

PRODUCER_COUNT, TAKE_COUNT, MAX_OVERTAKING_COUNT = 100, 1000, 500


def check_fairness(binary, directory, mode=None):
    quota = "4GiB" if mode == "control" else "256MiB"
    cluster = Cluster(binary, directory, 3, server_options=["--disk-quota", quota]).start_all()
    payload, completions, overtaking_counts, starts = bytes(1_000_000), [], [], {}
    ids = itertools.count()

    def put_tuples(process, rank):
        while (index := next(ids)) < 2 * TAKE_COUNT:
            starts[rank] = len(completions)
            process.put(("item", index, payload))
            overtaking_counts.append(len(completions) - starts.pop(rank))
            completions.append(rank)

    consumer = tuplelog.open(cluster.client_file, "space", "consumer")
    producers = [
        tuplelog.open(cluster.client_file, "space", f"producer-{rank}")
        for rank in range(PRODUCER_COUNT)
    ]
    for rank, process in enumerate(producers):
        threading.Thread(target=put_tuples, args=(process, rank), daemon=True).start()
    time.sleep(10)
    for _ in range(TAKE_COUNT):
        consumer.take(("item", int, bytes))
        if consumer.is_checkpoint_due():
            consumer.checkpoint(b"")
        time.sleep(0.03)
    worst_count = max(
        overtaking_counts + [len(completions) - start for start in list(starts.values())]
    )
    return (
        worst_count <= MAX_OVERTAKING_COUNT,
        f"one put was overtaken by {worst_count} of {len(completions)}",
    )


run_scenario(check_fairness)
