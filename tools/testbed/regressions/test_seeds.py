"""No process that has known the servers needs a seed to find them again."""

import json
import shutil
import signal
import sys

import pytest

from testbed.processes import kill_processes, send_signal
from testbed.waiting import wait_until

SEED = "127.1.0.1:7400"
PROGRAM = """
import os, pathlib, time, tuplelog
pathlib.Path("started").touch()
while not os.path.exists("open"):
    if os.path.exists("crash"):
        os.remove("crash")
        os.kill(os.getpid(), 9)
    time.sleep(0.05)
with tuplelog.open() as process:
    process.put(("opened",))
    pathlib.Path("opened").touch()
"""


class Site:
    """Three servers and an agent. Each has its own cluster files, and s0 is the seed."""

    def __init__(self, cluster):
        self.cluster, self.root, self.pids = cluster, cluster.working_directory, {}
        options = ["--seed", SEED, "--data-dir", "cluster/data/s0", "--tuple-shards", "1"]
        cluster.run_checked("init", "--dir", "cluster", "--servers", "3", *options)
        (cluster.directory / "logs").mkdir()
        for index, address in enumerate([SEED, "127.1.0.2", "127.1.0.3"]):
            self.start_server(f"s{index}", address)
        self.start_node("agent", "a0", "--source-ip", "127.2.0.1")
        wait_until(lambda: (status := self.get_status()).get("healthy") and status["agents"])

    def start_node(self, role, name, *options):
        directory = self.root / name
        directory.mkdir(mode=0o700, exist_ok=True)
        for path in [*self.cluster.directory.glob("*.toml"), *self.cluster.directory.glob("*.pem")]:
            shutil.copy(path, directory)
        command = ["tuplelog", role, "--cluster", f"{directory}/{role}.toml", "--name", name]
        command += ["--rack", name, "--data-dir", f"data/{name}", *options]
        self.pids[name] = self.cluster.start_node(name, command)

    def start_server(self, name, address):
        self.start_node("server", name, "--listen", address, "--threads", "1")

    def get_status(self):
        return json.loads(self.cluster.run("--json", "status").stdout or "{}")

    def wait_for_addresses(self, name, *ips):
        path = self.cluster.directory / "data" / name / "server-addresses"
        wait_until(lambda: path.exists() and all(f"={ip}:" in path.read_text() for ip in ips))

    def wait_for_file(self, name):
        wait_until((self.root / name).exists)

    def submit_job(self):
        options = ["--detach", "--space", "ocean", "--env", "TUPLELOG_SYNC_OUTPUT=false"]
        self.cluster.run_checked("run", *options, "--", sys.executable, "-c", PROGRAM)
        self.wait_for_file("started")


@pytest.mark.parametrize("restarted", ["s1", "s1 s2", "moved s1", "a0"])
def test_worker_recovers_after_restarts_without_the_seed(cluster, restarted):
    site = Site(cluster)
    site.submit_job()
    for name in ("s1", "s2", "a0"):
        site.wait_for_addresses(name, "127.1.0.2", "127.1.0.3")
    kill_processes([site.pids["s0"]])

    names = [name for name in restarted.split() if name.startswith("s")]
    kill_processes([site.pids[name] for name in names])
    for name in names:
        site.start_server(name, f"127.1.{int('moved' in restarted)}.{int(name[1]) + 1}")
    if restarted == "a0":
        send_signal([site.pids["a0"]], signal.SIGHUP)
        log_path = cluster.directory / "logs/a0.log"
        wait_until(lambda: log_path.read_text().count("the agent has started") == 2)
    (site.root / "crash").touch()
    wait_until(lambda: not (site.root / "crash").exists())
    (site.root / "open").touch()

    site.wait_for_file("opened")


def test_late_open_finds_servers_that_have_moved_since_the_launch(cluster):
    site = Site(cluster)
    site.submit_job()
    start_time = (site.root / "started").stat().st_mtime_ns
    for name, ip in [("s1", "127.1.1.2"), ("s2", "127.1.1.3")]:
        kill_processes([site.pids[name]])
        site.start_server(name, ip)
        cluster.run_checked("upgrade", "wait")
    kill_processes([site.pids["s0"]])
    site.wait_for_addresses("a0", "127.1.1.2", "127.1.1.3")

    (site.root / "open").touch()

    site.wait_for_file("opened")
    assert (site.root / "started").stat().st_mtime_ns == start_time
