"""Jobs keep running while the nodes of the previous release are replaced one at a time."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from testbed.cluster import Cluster, Node
from testbed.processes import kill_processes, pause_processes, send_signal, wait_for_exit
from testbed.space import Space
from testbed.test_recorded_job import RecordedJob
from testbed.waiting import wait_until

pytestmark = [
    pytest.mark.timeout(900),
    pytest.mark.skipif("TESTBED_OLD_VENV" not in os.environ, reason="TESTBED_OLD_VENV is not set"),
]

#: A gang under `exec`. Its commands come from whichever release is installed at the time.
SCRIPT = """#!/bin/sh
set -eu
cycle=$(cat state/cycle 2>/dev/null || echo 0)
until "$1" tuple read --timeout 0 stop; do
    [ $? = 3 ]
    echoed=$("$TUPLELOG_LAUNCH" "$(tail -n 1 "$TUPLELOG_HOST_FILE")" echo $cycle)
    "$1" tuple put cycle "$echoed" >/dev/null
    "$1" tuple take --timeout 0 cycle $cycle >/dev/null
    cycle=$((cycle + 1))
    echo $cycle >state/cycle
    echo cycle $cycle
    "$1" checkpoint --if-due
    sleep 0.2
done
"""

#: Reductions of large arrays, which use new requests once every member and every server has them.
SUMS_PROGRAM = """
import time, numpy, tuplelog
with tuplelog.open() as process:
    step, values = int(process.restored_checkpoint or 0), numpy.arange(2**17)
    while not process.allreduce(int(process.try_read(("stop",)) is not None)):
        total = process.allreduce(values * step + process.rank)
        assert (total == values * step * 3 + 3).all()
        step += 1
        print("step", step, flush=True)
        if step % 10 == 0:
            process.checkpoint(b"%d" % step)
        time.sleep(0 if process.is_replaying else 0.2)
"""


class Upgrade:
    """A cluster of the previous release with three jobs. Each process runs what is installed."""

    def __init__(self, cluster: Cluster) -> None:
        old_directory = Path(os.environ["TESTBED_OLD_VENV"], "bin")
        self.old_path = old_directory / "tuplelog"
        self.new_path = Path(shutil.which("tuplelog") or "")
        self.installed_path = cluster.directory.with_name("tuplelog")
        self.python_path = cluster.directory.with_name("python")
        self.install_release(self.old_path)
        cluster.executable = str(self.installed_path)
        self.cluster, self.job = cluster, RecordedJob(cluster)
        self.job.submit(f"sh {self.python_path}")
        self.gang, self.sums = Space(cluster, "gang"), Space(cluster, "sums")
        self.sums.submit_job("-n", "3", "--", "sh", str(self.python_path), "-c", SUMS_PROGRAM)
        self.sums.wait_for_output("step 1\n", 3)
        script_path = cluster.directory.with_name("script")
        script_path.write_text(SCRIPT)
        script_path.chmod(0o755)
        scratch_path = cluster.directory.with_name("scratch")
        command = f"{self.installed_path} exec --scratch-dir {scratch_path} --state-dir state"
        command += f" -- {script_path} {self.installed_path}"
        self.gang.submit_job("--machine-count=2", "--", *command.split())
        self.gang.wait_for_output("cycle 3\n", 1)
        self.job.wait_for_progress()
        cluster.executable = str(self.new_path)
        self.nodes = {
            node.name: node for role in ("server", "agent") for node in cluster.get_nodes(role)
        }
        self.commands = {name: node.get_command() for name, node in self.nodes.items()}

    def install_release(self, path: Path) -> None:
        shutil.copy(path, temporary_path := self.installed_path.with_suffix(".new"))
        temporary_path.replace(self.installed_path)
        old_python = f"env -u PYTHONPATH {self.old_path.with_name('python')}"
        python = old_python if path == self.old_path else sys.executable
        temporary_path.write_text(f'exec {python} "$@"')
        temporary_path.replace(self.python_path)

    def start_node(self, name: str) -> None:
        pid = self.cluster.start_node(name, self.commands[name])
        self.nodes[name] = self.nodes[name]._replace(pid=pid)

    def replace_node(self, name: str, path: Path) -> None:
        """Does what the runbook and systemd do. An agent of release 0.8.0 exits at SIGHUP."""
        node, is_upgrade = self.nodes[name], path == self.new_path
        self.install_release(path)
        executables = [Path(f"/proc/{node.pid}/exe"), path]
        can_reload = all(b"--inherited-state" in own.read_bytes() for own in executables)
        send_signal([node.pid], signal.SIGTERM if node.role == "server" else signal.SIGHUP)
        if not (node.role == "agent" and can_reload):
            wait_for_exit([node.pid])
            self.start_node(name)
        # Only a server of this release knows the release of an agent.
        is_known = is_upgrade and (node.role == "server" or self.count_old_servers() == 0)
        self.cluster.run_checked("upgrade", "wait", *[f"--{node.role}={name}"] * is_known)

    def count_old_servers(self) -> int:
        rows = self.cluster.get_status()["releases"]
        new_release = self.cluster.run_checked("--version").split()[1]
        return sum(row["role"] == "server" and row["release"] != new_release for row in rows)

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for role in roles for node in self.nodes.values() if node.role == role]

    def measure_longest_call(self, start_ns: int) -> float:
        """Returns the seconds of the longest recorded call that has returned since `start_ns`."""
        longest_ns = 0
        for path in self.job.directory.glob("worker-*.jsonl"):
            invoked_ns = 0
            for line in path.read_text().split("\n")[:-1]:
                record = json.loads(line)
                if "invoke" in record["event"]:
                    invoked_ns = record["time_ns"]
                elif "return" in record["event"] and record["time_ns"] >= start_ns:
                    longest_ns = max(longest_ns, record["time_ns"] - invoked_ns)
        return longest_ns / 1e9

    def replace_nodes(self, nodes: list[Node], path: Path) -> None:
        for node in nodes:
            start_ns = time.monotonic_ns()
            self.replace_node(node.name, path)
            release = "new" if path == self.new_path else "old"
            print(f"{node.name} to {release}: longest call {self.measure_longest_call(start_ns)} s")

    def restart_reducer(self, rank: int) -> None:
        """Returns once the reductions have continued for longer than any replay."""
        self.cluster.run_checked("process", "restart", "--space", "sums", f"worker-{rank}")
        self.sums.wait_for_output("step", self.sums.control_job("logs").count("step") + 45)

    def count_restarts(self) -> int:
        return sum(job["restart_count"] for job in self.cluster.query_json("job", "list"))

    def finish_and_check(self) -> None:
        """Also restarts some workers, whose new client replays the log of the old one."""
        self.cluster.run_checked("upgrade", "finish")
        agent = max(self.list_nodes("agent"), key=lambda node: len(node.list_worker_pids()))
        names = self.job.list_workers(agent.name)
        kill_processes(agent.list_worker_pids())
        self.job.record_restarts(names)
        self.job.wait_for_progress()
        for rank in range(3):
            self.restart_reducer(rank)
        for space in (self.gang, self.sums):
            self.cluster.run_checked("tuple", "put", "--space", space.name, "stop")
            assert "Traceback" not in space.wait_for_job()
            self.cluster.run_checked("space", "delete", space.name)
        self.job.finish_and_check()


@pytest.mark.parametrize("roles", [("server", "agent"), ("agent", "server")], ids="-".join)
def test_no_worker_restarts(cluster: Cluster, roles: tuple[str, str]) -> None:
    upgrade = Upgrade(cluster)
    nodes = upgrade.list_nodes(*roles)
    upgrade.replace_nodes(nodes, upgrade.new_path)
    upgrade.replace_nodes(nodes[::-1], upgrade.old_path)
    assert cluster.run("upgrade", "finish").returncode == 1
    upgrade.replace_nodes(nodes, upgrade.new_path)
    upgrade.replace_nodes(upgrade.list_nodes("agent"), upgrade.new_path)
    assert upgrade.count_restarts() == 0
    upgrade.finish_and_check()

    server = upgrade.nodes["server-0"]
    kill_processes([server.pid])
    command = [str(upgrade.old_path), *upgrade.commands[server.name][1:]]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=60)
    assert result.returncode == 1
    assert b"has format version" in result.stderr


def test_faults_in_a_mixed_cluster(cluster: Cluster) -> None:
    """Each release leads, repairs the other, and recovers the workers of the other."""
    upgrade = Upgrade(cluster)
    new_names = ["server-0", "server-1", "agent-0"]
    upgrade.replace_nodes([upgrade.nodes[name] for name in new_names], upgrade.new_path)

    for name, path in [("server-0", upgrade.new_path), ("server-4", upgrade.old_path)]:
        upgrade.install_release(path)
        start_ns = time.monotonic_ns()
        with pause_processes([upgrade.nodes[name].pid]):
            upgrade.job.wait_for_progress()
        kill_processes([upgrade.nodes[name].pid])
        shutil.rmtree(upgrade.nodes[name].data_directory)
        upgrade.start_node(name)
        wait_until(lambda: cluster.run("upgrade", "wait", "--timeout=60s").returncode == 0, 180)
        print(f"new disk in {name}: longest call {upgrade.measure_longest_call(start_ns)} s")
    assert upgrade.count_restarts() == 0

    for path in (upgrade.new_path, upgrade.old_path):
        upgrade.install_release(path)
        upgrade.restart_reducer(0)

    for name, path in [("agent-0", upgrade.new_path), ("agent-1", upgrade.old_path)]:
        upgrade.install_release(path)
        names = upgrade.job.list_workers(name)
        upgrade.nodes[name].kill_machine()
        upgrade.job.record_restarts(names)
        upgrade.job.wait_for_progress()
        upgrade.start_node(name)
        wait_until(lambda: all(agent["up"] for agent in cluster.get_status()["agents"]))

    old_nodes = [node for node in upgrade.nodes.values() if node.name not in new_names]
    upgrade.replace_nodes(old_nodes, upgrade.new_path)
    upgrade.finish_and_check()
