"""All servers are stopped in turn and rebooted, and one does not return.

Expected: the intact majority serves without `node declare-lost`. `control` does not reboot.
"""

import signal
import time

from cluster_support import Cluster, run_scenario

import tuplelog

TUPLE_COUNT = 30


def run_reboot(binary, directory, mode=None):
    cluster = Cluster(binary, directory, 3).start_all()
    with tuplelog.open(cluster.client_file, "data", "producer", deadline=30) as producer:
        producer.put_many([("value", index) for index in range(TUPLE_COUNT)])
    for name in cluster.names:
        cluster.stop_servers(name, signal_number=signal.SIGTERM)
        time.sleep(2)
    if mode != "control":
        cluster.power_off(*cluster.names)
    cluster.start_servers("s0", "s1")
    time.sleep(10)
    try:
        with tuplelog.open(cluster.client_file, "data", "reader", deadline=10) as reader:
            count = len(reader.read_all(("value", int)))
    except tuplelog.UnavailableError as error:
        return False, f"two intact servers of three do not serve: {error}"
    return count == TUPLE_COUNT, f"read_all returns {count} of {TUPLE_COUNT} acknowledged tuples"


run_scenario(run_reboot)
