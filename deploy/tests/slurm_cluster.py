"""Runs an unchanged Slurm inside the namespaces of the calling process, which must be private.

Each node has its own network, PID, mount, UTS and time namespace.
"""

import functools
import json
import math
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from testbed import waiting

SCRIPT = os.environ.get("SLURM_SCRIPT", str(Path(__file__).parents[1] / "slurm.sh"))
END_STATES = ("COMPLETED", "FAILED", "CANCELLED", "TIMEOUT", "NODE_FAIL")
# Kills what remains of a job on a node, as proctrack/cgroup would.
EPILOG = """#!/bin/bash
for path in /proc/[0-9]*; do
    [[ $path != /proc/$$ ]] && /bin/grep -qsz "^TEST_JOB_MARKER=" $path/environ &&
        /bin/grep -qsz "^SLURM_JOB_ID=$SLURM_JOB_ID$" $path/environ && kill -KILL ${path#/proc/}
done
exit 0
"""
CONFIGURATION = """
ClusterName=test
SlurmctldHost=controller
SlurmUser=root
AuthInfo=cred_expire=20
StateSaveLocation={directory}/state
SlurmdSpoolDir=/var/spool
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
Epilog={directory}/epilog
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=2,batch_sched_delay=0,bf_interval=2
ReturnToService=2
OverTimeLimit=2
GresTypes=gpu
NodeName=DEFAULT CPUs=2 RealMemory=4000
{nodes}
PartitionName=main Nodes=ALL Default=YES MaxTime=INFINITE State=UP
"""
SHARD_OPTIONS = "--tuple-shards 2 --chunk-shards 2"
# A small cluster, whose server is on the batch host. No load makes its lease expire.
DEFAULT_VARIABLES = {
    "TEST_JOB_MARKER": "1",
    "TUPLELOG_SERVER_COUNT": "1",
    "TUPLELOG_INIT_OPTIONS": f"{SHARD_OPTIONS} --lease 1h",
    "TUPLELOG_SUSPEND_TIMEOUT_SECONDS": "1",
}


# The caller of the scenario enforces the timeout.
wait_until = functools.partial(waiting.wait_until, timeout_seconds=math.inf, interval_seconds=0.5)


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_daemon(name: str, *command: str) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "a") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


class SlurmCluster:
    """Keeps its files, and runs its jobs, in the working directory."""

    def __init__(self, node_count: int, gpu_counts: tuple[int, ...] = ()) -> None:
        directory = Path.cwd()
        self.nodes = [f"node{number}" for number in range(1, node_count + 1)]
        self.node_processes: dict[str, subprocess.Popen[bytes]] = {}
        os.environ["SLURM_CONF"] = str(directory / "slurm.conf")
        node_lines = [f"NodeName={node}" for node in self.nodes]
        for node_index, gpu_count in enumerate(gpu_counts):
            for gpu_index in range(gpu_count):
                device = directory / f"device-{node_index}-{gpu_index}"
                device.symlink_to("/dev/null")
                with open("gres.conf", "a") as file:
                    print(f"{node_lines[node_index]} Name=gpu File={device}", file=file)
            node_lines[node_index] += f" Gres=gpu:{gpu_count}"
        Path("slurm.conf").write_text(
            CONFIGURATION.format(directory=directory, nodes="\n".join(node_lines))
        )
        # No configured plugin uses cgroups; naming a version only skips the detection of a mount.
        Path("cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        hosts = [f"10.77.0.{number} {node}\n" for number, node in enumerate(self.nodes, 1)]
        Path("hosts").write_text("127.0.0.1 localhost\n10.77.0.100 controller\n" + "".join(hosts))
        Path("epilog").write_text(EPILOG)
        Path("key").write_bytes(os.urandom(128))
        run_shell(
            "chmod 755 epilog && chmod 600 key && mkdir state && mount --bind hosts /etc/hosts"
            " && mount -t tmpfs tmpfs /run && mkdir /run/munge && hostname controller"
            " && ip link set lo up && ip link add bridge0 type bridge"
            " && ip address add 10.77.0.100/24 dev bridge0"
            " && ip link set bridge0 address 02:00:00:00:01:00 up"
        )
        files = [f"--key-file={directory}/key", f"--seed-file={directory}/seed"]
        start_daemon("munged", "munged", "--foreground", "--force", *files)
        wait_until(Path("/run/munge/munge.socket.2").exists)
        self.start_controller()
        for node in self.nodes:
            self.start_node(node)
        wait_until(lambda: subprocess.getoutput("sinfo -hN -o %t").split() == ["idle"] * node_count)

    def start_controller(self) -> None:
        self.controller = start_daemon("slurmctld", "slurmctld", "-D")

    def start_node(self, node: str) -> None:
        """Boot `node`, with a new network stack and an uptime near 0."""
        number = self.nodes.index(node) + 1
        run_shell(
            f"ip netns add {node} && ip link add {node} type veth"
            f" peer name eth0 address 02:00:00:00:00:{number:02x} netns {node}"
            f" && ip link set {node} master bridge0 up && ip -n {node} link set lo up"
            f" && ip -n {node} address add 10.77.0.{number}/24 dev eth0"
            f" && ip -n {node} link set eth0 up"
        )
        uptime_seconds = int(time.clock_gettime(time.CLOCK_BOOTTIME))
        command = f"ip netns exec {node} unshare --pid --fork --kill-child --mount-proc --uts"
        command += f" --time --boottime=-{uptime_seconds} bash -c"
        script = f"hostname {node}; mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /var/spool"
        script += "; slurmd -D & wait"
        self.node_processes[node] = start_daemon(node, *command.split(), script)

    def kill_node(self, node: str) -> None:
        """Emulate a power loss: the link goes first, so that no peer gets a FIN or RST."""
        run_shell(f"ip link delete {node}")
        self.node_processes[node].kill()
        self.node_processes[node].wait()
        run_shell(f"ip netns delete {node}")

    def lose_node(self, node: str) -> None:
        """Kill `node`, and set it down without waiting for SlurmdTimeout."""
        self.kill_node(node)
        self.set_node_down(node)

    def run_in_namespaces(self, node: str, script: str) -> None:
        """Run `script` with the mounts and the processes of `node`, outside any Slurm job."""
        pid = run_command("ps", "-o", "pid=", "--ppid", str(self.node_processes[node].pid)).strip()
        nsenter = ["nsenter", "--target", pid, "--mount", "--pid"]
        run_command(*nsenter, "bash", "-ec", f"cd {Path.cwd()}; {script}")

    def disconnect_node(self, node: str) -> None:
        """Cut the network link of `node`, which keeps the shared file system."""
        run_shell(f"ip link set {node} down")

    def set_node_down(self, node: str) -> None:
        run_command("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")


def write_job(program: str, process_count: int, space: str = "ocean") -> None:
    Path(f"{space}.py").write_text(program)
    command = json.dumps([sys.executable, f"{space}.py"])
    Path("job.toml").write_text(
        f'space = "{space}"\n[[group]]\ncount = {process_count}\ncommand = {command}\n'
    )


def submit_job(*options: str, run_options: str = "", **variables: str) -> str:
    """Submit job.toml, and return the id of the Slurm job."""
    environment = [f"{name}={value}" for name, value in (DEFAULT_VARIABLES | variables).items()]
    command = ["sbatch", "--parsable", "--output=slurm.out", *options, SCRIPT]
    command += ["cluster", "job.toml", *run_options.split()]
    return run_command("env", *environment, *command).strip()


def get_job(job_id: str) -> dict[str, str]:
    record = subprocess.getoutput(f"scontrol show job {job_id}")
    return dict(re.findall(r"(\w+)=(\S*)", record))


def wait_for_end(job_id: str) -> dict[str, str]:
    return wait_until(lambda: job if (job := get_job(job_id)).get("JobState") in END_STATES else {})


def wait_for_requeue(job_id: str) -> None:
    """Fail if the Slurm job ends without a requeue."""
    while (job := get_job(job_id)).get("Restarts", "0") == "0":
        assert job.get("JobState") not in END_STATES, job
        time.sleep(0.5)


def request_requeue(job_id: str) -> None:
    run_command("scancel", "--batch", "--signal=USR1", job_id)


def query_cluster(*arguments: str) -> Any:
    command = ["tuplelog", "--cluster", "cluster/client.toml", "--json", *arguments]
    return json.loads(run_command(*command))


def read_output() -> str:
    """Return the output of all Slurm jobs."""
    path = Path("slurm.out")
    return path.read_text(errors="replace") if path.exists() else ""


def wait_for_output(text: str, count: int = 1) -> None:
    wait_until(lambda: read_output().count(text) >= count)
