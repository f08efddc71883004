"""`put_many` must be atomic on each shard.

A producer puts batches of 8,192 tuples with one routing key, so each batch goes to one shard. A
reader polls with `read_all`, which is atomic per shard, and must see no tuple of a batch or all.
`control` uses 4,096 tuples.
"""

import threading

from cluster_support import Cluster, run_scenario

import tuplelog

BATCH_COUNT = 10


def check_atomicity(binary, directory, mode=None):
    cluster = Cluster(binary, directory, 3).start_all()
    tuple_count = 4096 if mode == "control" else 8192
    producer = tuplelog.open(cluster.client_file, "space", "producer")
    reader = tuplelog.open(cluster.client_file, "space", "reader")
    partial_counts = []
    for batch in range(BATCH_COUNT):
        tuples = [("tile", batch, index, bytes(8)) for index in range(tuple_count)]
        thread = threading.Thread(target=producer.put_many, args=(tuples,))
        thread.start()
        while not (matches := reader.read_all(("tile", batch, int, bytes))):
            pass
        if len(matches) != tuple_count:
            partial_counts.append(len(matches))
        thread.join()
    return (
        not partial_counts,
        (
            f"read_all saw a part of {len(partial_counts)} of {BATCH_COUNT} single-shard batches:"
            f" {partial_counts} tuples, expected 0 or {tuple_count}"
        ),
    )


run_scenario(check_atomicity)
