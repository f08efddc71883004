"""Like `testbed`, for a script that is also the program of its workers.

Server sN and agent aN are in rack rN. Each node has its own address. Needs root, `ip`, `nft`.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path


def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def write_event(directory, kind, **fields):
    """Appends an event of the calling worker to the history in `directory`."""
    fields |= {"kind": kind, "time": time.monotonic(), "pid": os.getpid()}
    fields |= {"worker": os.environ["TUPLELOG_PROCESS"], "machine": os.environ["TEST_MACHINE"]}
    with open(Path(directory) / "events.jsonl", "a") as file:
        file.write(json.dumps(fields) + "\n")


class Cluster:
    def __init__(self, binary):
        self.binary, self.nodes, self.server_count, self.server_port = binary, {}, 3, 0
        self.server_options = []
        self.directory = Path(tempfile.mkdtemp(prefix="tuplelog-", dir="/dev/shm"))
        self.client_file = str(self.directory / "cluster/client.toml")
        (self.directory / "events.jsonl").touch()

    def start_servers(self):
        command = [self.binary, "init", "--dir", self.directory / "cluster"]
        command += ["--servers", str(self.server_count)]
        subprocess.run(command, check=True, capture_output=True)
        for index in range(self.server_count):
            self.start_server(index)
        assert wait_until(lambda: self.get_json("status").get("healthy"), 90, 0.5), "not healthy"

    def start_server(self, index):
        options = ["--listen", f"10.77.1.{index + 1}:{self.server_port}", "--threads", "2"]
        self.start_node("server", f"s{index}", index, options + self.server_options)

    def start_agent(self, index, slot_count, spare_slot_count, rack=None, extra_options=()):
        options = ["--source-ip", f"10.77.2.{index + 1}", "--slots", str(slot_count)]
        options += ["--spare-slots", str(spare_slot_count), *extra_options]
        self.start_node("agent", f"a{index}", index if rack is None else rack, options)

        def is_registered():
            agents = self.get_json("status").get("agents", [])
            return any(agent["name"] == f"a{index}" for agent in agents)

        assert wait_until(is_registered, 30, 0.3), f"agent a{index} has not registered in 30 s"

    def start_node(self, role, name, rack, options):
        command = [self.binary, role, "--cluster", self.directory / f"cluster/{role}.toml"]
        command += ["--name", name, "--rack", f"r{rack}", "--data-dir", self.directory / name]
        environment = os.environ | {"TEST_MACHINE": name}
        with open(self.directory / f"{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(
                command + options, stdout=log, stderr=log, env=environment
            )

    def list_machine_pids(self, name):
        """/proc shows only the PID namespace of this script."""
        pids = []
        for path in Path("/proc").glob("[0-9]*/environ"):
            try:
                if f"TEST_MACHINE={name}\0".encode() in path.read_bytes():
                    pids.append(int(path.parent.name))
            except OSError:
                pass
        return pids

    def kill_machine(self, name):
        send_signal(self.list_machine_pids(name), signal.SIGSTOP)
        send_signal(self.list_machine_pids(name), signal.SIGKILL)
        self.nodes.pop(name).wait()

    def drop_packets(self, name, peers, condition="", directions=("out", "in")):
        """Drops the packets between the agent machine `name` and the servers `peers`."""
        address = f"10.77.2.{int(name[1:]) + 1}"
        addresses = "{" + ",".join(f"10.77.1.{int(peer[1:]) + 1}" for peer in peers) + "}"
        commands = ["add table ip faults"]
        commands += ["add chain ip faults input { type filter hook input priority 0; }"]
        ends = {"out": (address, addresses), "in": (addresses, address)}
        for source, target in map(ends.get, directions):
            rule = f"ip saddr {source} ip daddr {target} {condition} drop"
            commands += [f"add rule ip faults input {rule}"]
        subprocess.run(["nft", "; ".join(commands)], check=True)

    def heal_network(self):
        subprocess.run(["nft", "flush ruleset"], check=True)

    def run_command(self, *arguments):
        command = [self.binary, "--cluster", self.client_file, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def get_json(self, *arguments):
        return json.loads(self.run_command("--json", *arguments).stdout or "{}")

    def submit_job(self, count, *arguments, options=()):
        """Runs the calling script as `SCRIPT worker DIRECTORY ARGUMENT...`."""
        python = Path(self.binary).with_name("python")
        command = [python if python.exists() else sys.executable, os.path.abspath(sys.argv[0])]
        command += ["worker", self.directory]
        options = ["--detach", "--space", "job", "-n", count, *options]
        result = self.run_command("run", *options, "--", *command, *arguments)
        assert result.returncode == 0, result.stderr

    def list_events(self, kind, **fields):
        lines = (self.directory / "events.jsonl").read_text().split("\n")[:-1]
        expected = (fields | {"kind": kind}).items()
        return [event for event in map(json.loads, lines) if expected <= event.items()]

    def wait_for_event(self, timeout, kind, **fields):
        events = wait_until(lambda: self.list_events(kind, **fields), timeout)
        return events[0] if events else None


def run_scenario(scenario, run_worker):
    """Runs scenario(cluster, is_control), which returns (is_correct, finding).

    Exits with 0 if is_correct, 1 if not, and 2 on an exception.
    """
    if sys.argv[1] == "worker":
        return run_worker(Path(sys.argv[2]), *sys.argv[3:])
    if "TEST_IN_NAMESPACE" not in os.environ:
        os.environ.update(TEST_IN_NAMESPACE="1", PYTHONDONTWRITEBYTECODE="1")
        os.environ.update(OPENBLAS_NUM_THREADS="1", TOKIO_WORKER_THREADS="2")
        unshare = ["unshare", "--net", "--ipc", "--mount", "--pid", "--mount-proc", "--kill-child"]
        if subprocess.run([*unshare, "true"]).returncode != 0:
            print("SETUP ERROR: unshare failed")
            sys.exit(2)
        init = ["bash", "-c", '"$@"; exit $?', "init"]
        os.execvp("unshare", [*unshare, *init, sys.executable, *sys.argv])
    setup = "ip link set lo up mtu 1500; ip address add 10.77.0.1/16 dev lo"
    if subprocess.run(["bash", "-ec", setup + "; mount -t tmpfs t /dev/shm"]).returncode != 0:
        print("SETUP ERROR: the namespaces could not be configured")
        sys.exit(2)
    cluster = Cluster(os.path.abspath(sys.argv[1]))
    try:
        is_correct, finding = scenario(cluster, sys.argv[2:] == ["control"])
        status = 0 if is_correct else 1
    except BaseException as error:
        traceback.print_exc()
        status, finding = 2, repr(error)
    for name in list(cluster.nodes):
        cluster.kill_machine(name)
    shutil.rmtree(cluster.directory, ignore_errors=True)
    print(["PASS", "FAIL", "SETUP ERROR"][status] + ": " + finding, flush=True)
    os._exit(status)
