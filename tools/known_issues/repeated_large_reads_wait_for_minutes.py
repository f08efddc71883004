"""Under a memory limit, every repeated `read_all` returns within 60 s.

40 processes read 30,000 tuples and checkpoint, in a loop. Under `--memory-limit 12MiB` each read
takes an eighth of the memory, and most of them complete none. With `control` the limit is 1 GiB.
"""

import threading
import time
from pathlib import Path

from cluster_support import Cluster, run_scenario

import tuplelog

READER_COUNT, TUPLE_COUNT, TIMEOUT_SECONDS = 40, 30_000, 60


def check_readers(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    options = ["--memory-limit", "1GiB" if mode == "control" else "12MiB"]
    cluster = Cluster(binary, directory, 3, server_options=options).start_all()
    with tuplelog.open(cluster.client_file, "space", "producer") as producer:
        producer.put_many([("cell", index, 0) for index in range(TUPLE_COUNT)])
    names = [f"reader-{rank}" for rank in range(READER_COUNT)]
    readers = [tuplelog.open(cluster.client_file, "space", name) for name in names]
    read_counts = [0] * READER_COUNT

    def repeat_reads(rank: int) -> None:
        while len(readers[rank].read_all(("cell", int, int))) == TUPLE_COUNT:
            read_counts[rank] += 1
            readers[rank].checkpoint(b"state")

    for rank in range(READER_COUNT):
        threading.Thread(target=repeat_reads, args=(rank,), daemon=True).start()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not all(read_counts) and time.monotonic() < deadline:
        time.sleep(0.2)
    return all(read_counts), f"the readers completed {read_counts} reads"


run_scenario(check_readers)
