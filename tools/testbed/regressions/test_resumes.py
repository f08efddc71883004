"""The replay barrier of a resume costs no checkpoint, and no cooperative stop."""

import json
import textwrap
from concurrent.futures import ThreadPoolExecutor

from testbed.cluster import Cluster
from testbed.known_issues.workers import find_agent, start_cluster
from testbed.regressions.scripts import IN_SCRATCH, PROLOGUE, write_file
from testbed.space import Space, create_command
from testbed.waiting import wait_until


def submit_scripts(space: Space, scripts: dict[str, str], *exec_options: str) -> None:
    """Submits a job with one group for each script, and waits for their first checkpoints."""
    job = ""
    for name, script in scripts.items():
        start = f"""
        if [ ! -e RESTART/initial ]; then
            touch RESTART/initial
            tuplelog checkpoint --wait
            echo {name} >> "$home/saved"
            sleep 600
        fi
        """
        text = PROLOGUE + textwrap.dedent(start) + script
        write_file(space, f"{name}.sh", text).chmod(0o755)
        command = [*IN_SCRATCH.split()[1:], *exec_options, "--", f"./{name}.sh"]
        job += f'[[group]]\nname = "{name}"\ncommand = {json.dumps(command)}\n'
    job_path = write_file(space, "job.toml", job)
    space.submit_job("--env", "TUPLELOG_SYNC_OUTPUT=false", str(job_path))
    wait_until(lambda: len(space.read_lines("saved")) == len(scripts), 120)


def resume_scripts(space: Space, scripts: dict[str, str]) -> None:
    """Suspends the job of `submit_scripts`, and resumes it."""
    submit_scripts(space, scripts)
    space.control_job("suspend", "--timeout", "0s")
    space.control_job("resume")


def test_resumed_job_keeps_checkpoints_beside_a_script_without_calls(space: Space) -> None:
    member = "touch RESTART/step; tuplelog checkpoint --wait; tuplelog tuple put saved"
    resume_scripts(space, {"member": member, "truth": "sleep 600"})
    space.wait_for_tuples(("saved",), 1)


def test_marked_set_beside_a_script_without_calls_survives_a_lost_machine(cluster: Cluster) -> None:
    member = """
    step=$(cat RESTART/step 2>/dev/null || echo 0)
    echo "$step $TUPLELOG_SOURCE_IP" >> "$home/starts"
    while true; do
        echo $((++step)) > RESTART/step
        echo $step > RESTART/marker
        sleep 0.5
    done
    """
    space = start_cluster(cluster, "--agents 3 --slots 1", lease_seconds=15)
    submit_scripts(space, {"member": member, "truth": "sleep 600"}, "--marker", "RESTART/marker")

    def wait_for_start(index: int) -> tuple[int, str]:
        step, ip = wait_until(lambda: space.read_lines("starts")[index:], 120)[0].split()
        return int(step), ip

    def has_held_checkpoint() -> bool:
        report = cluster.query_json("process", "inspect", "--space", space.name, "member-0")
        return report["held_checkpoint_sequence"] is not None

    # The copy of the first checkpoint must come and go, or it would pass for that of a marked set.
    wait_until(has_held_checkpoint, 120)
    space.control_job("suspend", "--timeout", "0s")
    wait_until(lambda: not has_held_checkpoint(), 120)
    space.control_job("resume")
    resumed_step, ip = wait_for_start(0)
    wait_until(has_held_checkpoint, 120)
    find_agent(cluster, ip).kill_machine()
    assert wait_for_start(1)[0] > resumed_step


def test_script_that_fails_at_its_start_keeps_the_barrier_closed(space: Space) -> None:
    resume_scripts(space, {"member": "tuplelog tuple put result", "truth": "exit 1"})
    assert space.wait_for_job_end(120) == "failed"
    assert space.read_all(("result",)) == []


def test_suspension_during_the_replay_of_a_resume_is_cooperative(space: Space) -> None:
    """Only a cooperative stop leaves a state that `job branch` can copy."""
    program = """
    import os, time, tuplelog
    with tuplelog.open() as process:
        while process.is_replaying and not os.path.exists("replay"):
            time.sleep(0.05)
        while not process.is_suspend_requested():
            process.put(("step",))
            while process.incarnation == 1:
                time.sleep(1)
            time.sleep(0.1)
        process.suspend(b"state")
    """
    space.submit_job(*create_command(program))
    space.wait_for_tuples(("step",), 1)
    space.control_job("suspend", "--timeout", "0s")
    space.control_job("resume")

    with ThreadPoolExecutor() as executor:
        suspension = executor.submit(space.control_job, "suspend", "--timeout", "60s")
        wait_until(lambda: space.get_job_state() != "running")
        write_file(space, "replay", "")
        suspension.result()

    result = space.cluster.run("job", "branch", space.name, "copy")
    assert result.returncode == 0, result.stderr
