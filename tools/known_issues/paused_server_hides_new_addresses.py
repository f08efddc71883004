"""One of four servers is paused, and the others restart on new ports while a program opens.

Promise: a call completes once its shard has a majority (CORE7, CORE17).
With `control`, that server is killed instead.
"""

import signal
import threading
import time
from pathlib import Path

from cluster_support import Cluster, run_scenario

import tuplelog


def run_restart(binary: str, directory: Path, mode: str | None = None) -> tuple[bool, str]:
    cluster = Cluster(binary, directory, 4, "--tuple-shards", 6, "--chunk-shards", 2).start_all()
    cluster.signal_servers(signal.SIGKILL if mode == "control" else signal.SIGSTOP, "s3")
    cluster.stop_servers(*cluster.names[:3], signal_number=signal.SIGTERM)
    threading.Timer(1, cluster.start_servers, cluster.names[:3]).start()
    start_time = time.monotonic()
    try:
        tuplelog.open(cluster.client_file, "data", "first", deadline=25).put(("item", 1))
    except tuplelog.UnavailableError as error:
        tuplelog.open(cluster.client_file, "data", "second", deadline=3).put(("item", 2))
        return False, f"a new client is served, but the first got: {error}"
    return True, f"served after {time.monotonic() - start_time:.1f} s"


run_scenario(run_restart)
