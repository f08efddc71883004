"""A step that pins more than the disks hold must complete or fail, and not wait forever.

Two processes put and take 300 tuples of 1 MB without a checkpoint, as the members of a large
collective do, under `--disk-quota 256MiB`. With `control` they checkpoint when that is due.
"""

import queue
import threading
from pathlib import Path

from cluster_support import Cluster, run_scenario

import tuplelog

TUPLE_COUNT, STALL_TIMEOUT_SECONDS = 300, 60


def check_step(binary: str, directory: Path, mode: str = "") -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 3, server_options=["--disk-quota", "256MiB"]).start_all()
    processes = [tuplelog.open(cluster.client_file, "space", name) for name in ("left", "right")]
    outcomes: queue.Queue[Exception | None] = queue.Queue()

    def run_step() -> None:
        try:
            for index in range(TUPLE_COUNT):
                process = processes[index % 2]
                process.put(("message", index, bytes(1_000_000)))
                process.take(("message", index, bytes))
                if mode == "control" and process.is_checkpoint_due():
                    process.checkpoint(b"state")
                outcomes.put(None)
        except Exception as error:
            outcomes.put(error)

    threading.Thread(target=run_step, daemon=True).start()
    for index in range(TUPLE_COUNT):
        try:
            if error := outcomes.get(timeout=STALL_TIMEOUT_SECONDS):
                return True, f"the step failed: {error}"
        except queue.Empty:
            return False, f"the step stalled after {index} of {TUPLE_COUNT} tuples"
    return True, "the step completed"


run_scenario(check_step)
