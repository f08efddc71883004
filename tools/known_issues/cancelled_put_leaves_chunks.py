"""A space without tuples and processes must hold no chunks.

Four workers put large tuples in a loop, and their job is cancelled. Another job takes the
tuples that are left. `control` lets the workers finish instead.
"""

import time

from local_cluster import LocalCluster, run_main, wait_until

PROGRAM = """
import os, sys, tuplelog

block = os.urandom(8 << 20)
with tuplelog.open() as process:
    for step in range(int(sys.argv[1])):
        process.put(("block", process.rank, block))
        open("started", "w").close()
"""
DRAIN_PROGRAM = """
import tuplelog

with tuplelog.open() as process:
    while process.try_take(("block", int, bytes)):
        process.checkpoint(b"")
"""


def count_chunks(binary, is_control):
    with LocalCluster(binary, "--agents", "1", "--servers", "1") as cluster:
        program = cluster.write_program("worker.py", PROGRAM)
        cluster.submit_job("test", 4, program, 2 if is_control else 50)
        wait_until((cluster.root / "started").exists, "the first step")
        if not is_control:
            cluster.run_command("job", "cancel", "test")
        cluster.wait_for_end("test", 60)
        drain = cluster.write_program("drain.py", DRAIN_PROGRAM)
        cluster.run_command(
            "run", "--space", "test", "--name", "drain", "--", cluster.python, drain
        )
        deadline = time.monotonic() + 20
        while (
            count := cluster.query_json("status")["chunk_count"]
        ) and time.monotonic() < deadline:
            time.sleep(0.5)
        return count > 0, f"{count} chunks and {len(cluster.list_tuples('test'))} tuples are left"


run_main(count_chunks)
