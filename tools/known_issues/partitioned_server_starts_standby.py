"""Under `--standby`, three agents are killed, and their workers keep running. One of three servers
is restarted, and 1.5 s later another is partitioned from the other servers for 8 s. Every worker
reaches every running server throughout.

It tries each ordered pair of servers. Expected: no worker is replaced. `control` does not kill the
agents.
"""

import itertools
import time

from testbed import Cluster, log_event, run_scenario

WORKER = """
with tuplelog.open() as process:
    write_event("opened")
    process.take(("stop", 0))
"""


def run_test(binary, directory, mode="trigger"):
    cluster = Cluster(binary, directory, agent_count=7, slots=1, spare_slots=2).start_all()
    cluster.start_run(cluster.write_worker(WORKER), "-n", 7, "--standby")
    cluster.wait_for_events("opened", 7)
    time.sleep(3)
    if mode != "control":
        for name in ["a0", "a1", "a2"]:
            cluster.stop_node(name)
    time.sleep(3)
    for restarted, partitioned in itertools.permutations(cluster.servers, 2):
        cluster.kill_machines([restarted])
        time.sleep(5)
        cluster.start_node(restarted)
        time.sleep(1.5)
        address = cluster.get_address(partitioned)
        cluster.add_rules(
            "partition",
            [
                f"ip saddr {address} ip daddr 10.77.1.0/24 ip daddr != {address} drop",
                f"ip daddr {address} ip saddr 10.77.1.0/24 ip saddr != {address} drop",
            ],
        )
        time.sleep(8)
        cluster.remove_rules("partition")
        time.sleep(4)
        events = cluster.run_command("job", "events", 1).stdout
        log_event(
            f"{restarted} restarted, {partitioned} partitioned:"
            f" {len(cluster.read_events('start')) - 7} standbys have started"
        )
        if failure_count := events.count(" failure "):
            print(events)
            return (
                False,
                (
                    f"{failure_count} live workers were replaced after {restarted} was restarted"
                    f" and {partitioned} was partitioned"
                ),
            )
    return True, "no worker was replaced in 6 rounds"


run_scenario(run_test)
