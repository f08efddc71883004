"""A full cluster drains unaided, and large reads only wait (HEAL10, HEAL11).

30 processes each run two `read_all` of 30,000 tuples and a checkpoint, once. Under
`--memory-limit 12MiB` the first reads deplete the memory. A permit then admits only the call for
which it was granted, and does not expire, so no holder completes its second read or checkpoints.
With `control` a checkpoint follows each read.
"""

import threading
from pathlib import Path

from cluster_support import Cluster, run_scenario, wait_until

import tuplelog

READER_COUNT, TUPLE_COUNT, TIMEOUT_SECONDS = 30, 30_000, 60


def check_readers(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3, server_options=["--memory-limit", "12MiB"]).start_all()
    with tuplelog.open(cluster.client_file, "space", "producer") as producer:
        producer.put_many([("cell", index, 0) for index in range(TUPLE_COUNT)])
    names = [f"reader-{rank}" for rank in range(READER_COUNT)]
    readers = [tuplelog.open(cluster.client_file, "space", name) for name in names]
    read_counts = [0] * READER_COUNT

    def run_step(rank: int) -> None:
        for index in range(2):
            readers[rank].read_all(("cell", int, int))
            read_counts[rank] += 1
            if index == 1 or mode == "control":
                readers[rank].checkpoint(b"state")
        readers[rank].finish()

    def wait_for_progress(read_count: int) -> bool:
        return bool(wait_until(lambda: sum(read_counts) > read_count, TIMEOUT_SECONDS))

    for rank in range(READER_COUNT):
        threading.Thread(target=run_step, args=(rank,), daemon=True).start()
    while (read_count := sum(read_counts)) < 2 * READER_COUNT:
        if not wait_for_progress(read_count):
            return False, f"no read completed for {TIMEOUT_SECONDS} s after {read_counts}"
    return True, "all reads completed"


run_scenario(check_readers)
