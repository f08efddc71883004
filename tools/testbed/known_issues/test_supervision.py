"""Workers that never resume, that restart without a crash, or that lose their checkpoints."""

import json
import subprocess
import sys
import textwrap
import time

import psutil
import pytest

from testbed.cluster import Cluster
from testbed.known_issues.workers import (
    LEASE_SECONDS,
    PROGRAM,
    RECOVERY_TIMEOUT_SECONDS,
    find_agent,
    poll_for_successor,
    start_cluster,
    wait_for_execution,
)
from testbed.network import drop_packets
from testbed.processes import kill_processes, pause_processes
from testbed.regressions.scripts import IN_SCRATCH, PROLOGUE, create_arguments, write_file
from testbed.space import Space, create_command
from testbed.waiting import poll_until, wait_until


def wait_for_more_lines(space: Space, name: str, count: int) -> None:
    expected_count = len(space.read_lines(name)) + count
    wait_until(lambda: len(space.read_lines(name)) >= expected_count, 120)


def test_resumed_worker_is_verified_in_the_slot_of_another_shape(
    cluster: Cluster, is_control: bool
) -> None:
    """Three independent workers are resumed on two slots."""
    program = """
    import os, time, tuplelog
    with tuplelog.open() as process:
        process.put(("opened", process.name))
        open(process.name, "w").close()
        while not os.path.exists("end"):
            time.sleep(0.1)
        process.put(("result", process.name))
    """
    space = start_cluster(cluster, "--agents 3 --slots 1", lease_seconds=15)
    command = json.dumps([sys.executable, "-c", textwrap.dedent(program)])
    job = f"""
        [[group]]
        name = "member"
        count = 2
        command = {command}
        [[group]]
        name = "analysis"
        command = {command}
        {"" if is_control else 'memory = "1GB"'}
    """
    space.submit_job(str(write_file(space, "job.toml", job)))
    for name in ("member-0", "member-1", "analysis-0"):
        wait_until((cluster.working_directory / name).exists, 120)
    space.control_job("suspend", "--timeout", "0s")
    cluster.get_nodes("agent")[2].kill_machine()
    wait_until(lambda: sum(agent["up"] for agent in cluster.get_status()["agents"]) == 2)
    write_file(space, "end", "")
    space.control_job("resume")
    assert space.wait_for_job_end(RECOVERY_TIMEOUT_SECONDS) == "finished"


def test_killed_worker_resumes_while_its_shim_is_paused(cluster: Cluster, is_control: bool) -> None:
    space = start_cluster(cluster, "--agents 2", lease_seconds=15)
    space.submit_job(*create_command(PROGRAM))
    execution = wait_for_execution(space, "worker-0")
    with pause_processes([] if is_control else [psutil.Process(execution.pid).ppid()]):
        kill_processes([execution.pid])
        assert poll_for_successor(space, execution)


def test_gang_survives_an_unreachable_machine_within_the_lease(
    cluster: Cluster, is_control: bool
) -> None:
    """For 5 s, connections fail with EHOSTUNREACH. In the control, they time out."""
    script = """
    cp "$TUPLELOG_HOST_FILE" "$home/hosts"
    echo start >> "$home/starts"
    while true; do
        echo step | tee -a RESTART/steps >> "$home/steps"
        tuplelog checkpoint
        sleep 0.2
    done
    """
    space = start_cluster(cluster, "--agents 2", lease_seconds=30)
    options = f"--env TUPLELOG_SYNC_OUTPUT=true --machine-count 2 {IN_SCRATCH}"
    space.submit_job(*create_arguments(space, options, script))
    wait_for_more_lines(space, "steps", 3)
    ip = space.read_lines("hosts")[1]
    selector = f"ip daddr {ip} tcp flags syn"
    rejection = "" if is_control else f"{selector} reject with icmp type host-unreachable;"
    try:
        with drop_packets(f"{rejection} {selector}"):
            time.sleep(5)
    except subprocess.CalledProcessError:
        pytest.skip("the kernel has no `reject` statement for nftables")
    step_count = len(space.read_lines("steps"))
    poll_until(
        lambda: space.get_job_state() != "running" or space.read_lines("steps")[step_count + 3 :],
        60,
    )
    assert (space.get_job_state(), space.read_lines("starts")) == ("running", ["start"])


def test_worker_that_succeeds_while_its_agent_is_down_runs_once(
    cluster: Cluster, is_control: bool
) -> None:
    """In the control, the worker exits after the return of its agent."""
    script = """
    echo "$TUPLELOG_SOURCE_IP" >> starts
    wait_for_file end
    """
    space = start_cluster(cluster, "--agents 2")
    space.submit_job(*create_arguments(space, "--stream-count 0", script))
    ip = wait_until(lambda: space.read_lines("starts"), 120)[0]
    kill_processes([find_agent(cluster, ip).pid])
    if not is_control:
        write_file(space, "end", "")
    poll_until(lambda: len(space.read_lines("starts")) > 1, 3 * LEASE_SECONDS)
    cluster.start()
    write_file(space, "end", "")
    assert space.wait_for_job_end(60) == "finished"
    assert space.read_lines("starts") == [ip]


def test_resumed_job_keeps_checkpoints_beside_a_script_without_calls(
    cluster: Cluster, is_control: bool
) -> None:
    scripts = {
        "member": """
        step=$(cat RESTART/step 2>/dev/null || echo 0)
        echo "$step $TUPLELOG_SOURCE_IP" >> "$home/starts"
        while true; do
            step=$((step + 1))
            echo "$step" | tee RESTART/step RESTART/marker >> "$home/steps"
            sleep 0.5
        done
        """,
        "truth": f"""
        [ -e RESTART/initial ] || {{ touch RESTART/initial; tuplelog checkpoint --wait; }}
        {"tuplelog record 1" if is_control else ""}
        echo start >> "$home/truth"
        sleep 600
        """,
    }
    space, job = start_cluster(cluster, "--agents 3 --slots 1", lease_seconds=15), ""
    for name, script in scripts.items():
        write_file(space, f"{name}.sh", PROLOGUE + textwrap.dedent(script)).chmod(0o755)
        command = [*IN_SCRATCH.split()[1:], "--marker", "RESTART/marker", "--", f"./{name}.sh"]
        job += f'[[group]]\nname = "{name}"\ncommand = {json.dumps(command)}\n'
    job_path = write_file(space, "job.toml", job)
    space.submit_job("--env", "TUPLELOG_SYNC_OUTPUT=false", str(job_path))
    wait_until(lambda: space.read_lines("truth"), 120)
    wait_for_more_lines(space, "steps", 6)
    space.control_job("suspend", "--timeout", "3s")
    start_count = len(space.read_lines("starts"))
    space.control_job("resume")

    def wait_for_start(index: int) -> tuple[int, str]:
        step, ip = wait_until(lambda: space.read_lines("starts")[index:], 120)[0].split()
        return int(step), ip

    resumed_step, ip = wait_for_start(start_count)
    wait_for_more_lines(space, "steps", 20)
    find_agent(cluster, ip).kill_machine()
    assert wait_for_start(start_count + 1)[0] > resumed_step


def test_suspension_during_the_replay_of_a_resume_is_cooperative(
    space: Space, is_control: bool
) -> None:
    """Only a cooperative stop leaves a state that `job branch` can copy."""
    program = """
    import time, tuplelog
    with tuplelog.open() as process:
        for step in range(int(process.restored_checkpoint or 0), 600):
            if process.is_suspend_requested():
                process.suspend(b"%d" % step)
            time.sleep(1)
            process.put(("step", step))
            with open("replayed" if process.is_replaying else "steps", "a") as file:
                print(step, file=file)
    """
    space.submit_job(*create_command(program))
    wait_for_more_lines(space, "steps", 8)
    space.control_job("suspend", "--timeout", "0s")
    space.control_job("resume")
    wait_for_more_lines(space, "steps" if is_control else "replayed", 2)
    space.control_job("suspend", "--timeout", "60s")
    result = space.cluster.run("job", "branch", space.name, "copy")
    assert result.returncode == 0, result.stderr
