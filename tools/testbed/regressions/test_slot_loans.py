"""A loan between different shapes blocks no resumed job."""

import json
import sys
import textwrap

from testbed.cluster import Cluster
from testbed.known_issues.workers import start_cluster
from testbed.regressions.scripts import write_file
from testbed.space import Space
from testbed.waiting import wait_until

PROGRAM = """
import os, time, tuplelog
with tuplelog.open() as process:
    process.put(("opened", process.name))
    open(f"{process.name}.opened", "w").close()
    while not os.path.exists("end"):
        time.sleep(0.1)
    process.put(("result", process.name))
open(f"{process.name}.result", "w").close()
"""
WORKER_COMMAND = [sys.executable, "-c", textwrap.dedent(PROGRAM)]


def format_group(name: str, options: str = "", command: list[str] = WORKER_COMMAND) -> str:
    return f'[[group]]\nname = "{name}"\ncommand = {json.dumps(command)}\n{options}\n'


def start_and_suspend_job(space: Space, job: str, names: list[str]) -> None:
    space.submit_job(str(write_file(space, f"{space.name}.toml", job)))
    for name in names:
        wait_until((space.cluster.working_directory / f"{name}.opened").exists, 60)
    space.control_job("suspend", "--timeout", "0s")


def describe_job(space: Space) -> str:
    processes = space.cluster.run_checked("process", "list", "--space", space.name)
    return space.cluster.run_checked("status") + processes


def test_lender_returns_beside_a_worker_without_streams(cluster: Cluster) -> None:
    """On one agent, the scheduler would run model, analysis and plot one after the other."""
    space = start_cluster(cluster, "--agents 3 --slots 2 --spare-slots 0", lease_seconds=10)
    script = "import os, time\nwhile not os.path.exists('model-0.result'): time.sleep(0.1)"
    job = format_group("model", "slots_per_machine = 2") + format_group("analysis")
    job += format_group("plot", "stream_count = 0", [sys.executable, "-c", script])
    start_and_suspend_job(space, job, ["model-0", "analysis-0"])
    for agent in cluster.get_nodes("agent")[1:]:
        agent.kill_machine()
    wait_until(lambda: sum(agent["up"] for agent in cluster.get_status()["agents"]) == 1)
    write_file(space, "end", "")
    space.control_job("resume")
    assert space.wait_for_job_end(60) == "finished", describe_job(space)


def test_loan_is_made_beside_a_reserved_slot(cluster: Cluster) -> None:
    """Each agent has one free slot, and the gang of an older job reserves one of those."""
    start_cluster(cluster, "--agents 2 --slots 2 --spare-slots 0", lease_seconds=15)
    older, space, long_job = (Space(cluster, name) for name in ["older", "job", "long"])
    start_and_suspend_job(older, format_group("gang", "slots_per_machine = 2"), ["gang-0"])
    job = format_group("member") + format_group("analysis", 'memory = "1GB"')
    start_and_suspend_job(space, job, ["member-0", "analysis-0"])
    long_job.submit_job(
        "-n", "2", "--stream-count", "0", "--", "sh", "-c", "echo >> sleeping; sleep 600"
    )
    wait_until(lambda: len(space.read_lines("sleeping")) == 2)
    write_file(space, "end", "")
    older.control_job("resume")
    space.control_job("resume")
    assert space.wait_for_job_end(60) == "finished", describe_job(space)


def test_worker_without_streams_starts_on_a_late_agent_during_a_loan(cluster: Cluster) -> None:
    """The borrower waits for that worker before its `open`."""
    space = start_cluster(cluster, "--agents 3 --slots 2 --spare-slots 0", lease_seconds=10)
    prefix = """
import os, time
open("borrower.started", "w").close()
while not os.path.exists("service.started"):
    time.sleep(0.1)
"""
    service = "touch service.started; until [ -e analysis-0.result ]; do sleep 0.1; done"
    job = format_group("model", "slots_per_machine = 2")
    job += format_group("analysis", "", [sys.executable, "-c", prefix + PROGRAM])
    job += format_group("service", "stream_count = 0", ["sh", "-c", service])
    start_and_suspend_job(space, job, ["model-0", "analysis-0"])
    commands = {agent: agent.get_command() for agent in cluster.get_nodes("agent")[1:]}
    for agent in commands:
        agent.kill_machine()
    wait_until(lambda: sum(agent["up"] for agent in cluster.get_status()["agents"]) == 1)
    for path in cluster.working_directory.glob("*.started"):
        path.unlink()
    write_file(space, "end", "")
    space.control_job("resume")
    wait_until((cluster.working_directory / "borrower.started").exists, 60)
    for agent, command in commands.items():
        cluster.start_node(agent.name, command)
    assert space.wait_for_job_end(60) == "finished", describe_job(space)
