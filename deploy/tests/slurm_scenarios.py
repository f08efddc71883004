"""The scenarios of test_slurm.py. Usage, in private namespaces: slurm_scenarios.py NAME."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from slurm_cluster import (
    END_STATES,
    SHARD_OPTIONS,
    SlurmCluster,
    get_job,
    query_cluster,
    read_output,
    request_requeue,
    run_command,
    run_shell,
    submit_job,
    wait_for_end,
    wait_for_output,
    wait_for_requeue,
    wait_until,
    write_job,
)

SCENARIOS: dict[str, Callable[[], None]] = {}
# The scenarios of open bugs, which exit with KNOWN_BUG_STATUS while the bug shows.
KNOWN_BUGS = ("batch_host_loss_before_first_step_requeues",)
KNOWN_BUG_STATUS = 10
# Longer than FILE_RETRY_TIMEOUT of the supervisor.
LONG_OUTAGE_SECONDS = 70
THREE_SERVER_VARIABLES = {
    "TUPLELOG_SERVER_COUNT": "3",
    "TUPLELOG_INIT_OPTIONS": SHARD_OPTIONS,
    "TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS": "20",
}

PASS_LOG_VARIABLES = {"TUPLELOG_LOG": "info,tuplelog_slurm=debug"}

# Every start of a worker appends "SPACE RANK HOST" to the file "starts".
PROLOGUE = """
import os, socket, time, tuplelog
from pathlib import Path
def wait_for_file(name):
    while not Path(name).exists():
        time.sleep(0.2)
process = tuplelog.open()
rank = process.rank
with open("starts", "a") as file:
    print(os.environ["TUPLELOG_SPACE"], rank, socket.gethostname(), file=file)
"""
# No process ends before the file "stop" exists and all have a worker.
PROGRAM = PROLOGUE + "wait_for_file('stop'); process.allreduce(1, 'sum'); process.finish()"
# A suspension lasts until the file "stop" exists.
COOPERATIVE_PROGRAM = f"""{PROLOGUE}
process.is_suspend_requested()
Path("cooperative").touch()
wait_for_file("stop")
process.suspend(b"state")
"""
# Rank 0 finishes at once, and writes its result when the file "write" exists.
WRITING_PROGRAM = f"""{PROLOGUE}
if rank == 0:
    process.finish()
    Path("finished").touch()
    wait_for_file("write")
    Path("result").touch()
else:
    wait_for_file("stop")
    process.finish()
"""
ENVIRONMENT_PROGRAM = f"""{PROLOGUE}
import json
Path(f"environment-{{socket.gethostname()}}").write_text(json.dumps(dict(os.environ)))
process.allreduce(1, "sum")
process.finish()
"""
MPIEXEC_PROGRAM = f"""{PROLOGUE}
import subprocess
hosts = subprocess.check_output(["mpiexec", "-n", "4", "hostname"], text=True, timeout=120).split()
assert hosts == [socket.gethostname()] * 4, hosts
assert "SLURM_JOB_ID" in os.environ
process.finish()
"""
SRUN_PROGRAM = f"""{PROLOGUE}
import subprocess
command = ["srun", "--overlap", "--ntasks=1", "/usr/bin/env"]
lines = subprocess.check_output(command, text=True, timeout=120).splitlines()
for name in ["PATH", "TUPLELOG_SPACE"]:
    assert name + "=" + os.environ[name] in lines, name
process.finish()
"""
# Over TCP, MPICH 4.0 often hangs while it closes its endpoints, also without tuplelog. So this
# replacement only tells the launcher that the rank ends.
FINALIZE_SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
void mpi_finalize_(int *status) {
    int descriptor = atoi(getenv("PMI_FD"));
    char reply[64];
    *status = MPI_Barrier(MPI_COMM_WORLD);
    dprintf(descriptor, "cmd=barrier_in\n");
    read(descriptor, reply, sizeof reply);
    dprintf(descriptor, "cmd=finalize\n");
    read(descriptor, reply, sizeof reply);
}
"""


def register_scenario(scenario: Callable[[], None]) -> Callable[[], None]:
    SCENARIOS[scenario.__name__] = scenario
    return scenario


def list_starts() -> list[list[str]]:
    path = Path("starts")
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []


def wait_for_starts(count: int) -> None:
    wait_until(lambda: len(list_starts()) >= count)


def wait_for_passes(count: int) -> None:
    """Wait for further passes of a supervisor that has PASS_LOG_VARIABLES."""
    wait_for_output("a pass begins", read_output().count("a pass begins") + count)


def stop_supervisor() -> str:
    """Send SIGSTOP to the only supervisor, and return its process id."""
    (pid,) = [line.split()[0] for line in list_commands("tuplelog slurm ")]
    run_shell(f"kill -STOP {pid}")
    wait_until(lambda: "T (stopped)" in Path(f"/proc/{pid}/status").read_text())
    return pid


def start_job(program: str, process_count: int, *options: str, **variables: str) -> str:
    """Submit a job, and wait for its workers and for `run`."""
    write_job(program, process_count)
    job_id = submit_job(*options, **variables)
    wait_for_starts(process_count)
    wait_for_output("submitted job")
    return job_id


def complete_job(job_id: str) -> dict[str, str]:
    Path("stop").touch()
    job = wait_for_end(job_id)
    assert job["JobState"] == "COMPLETED", job
    return job


def cancel_job(job_id: str) -> None:
    run_command("scancel", job_id)
    wait_for_end(job_id)


def run_on_node(job_id: str, node: str, script: str) -> str:
    options = [f"--jobid={job_id}", "--overlap", "--nodes=1", f"--nodelist={node}"]
    return run_command("srun", *options, "bash", "-c", script)


def shut_down_batch_host(cluster: SlurmCluster) -> None:
    # Only the processes of the job have this variable.
    pids = "grep -lsz ^TEST_JOB_MARKER= /proc/[0-9]*/environ | cut -d/ -f3 | sort -n"
    cluster.run_in_namespaces("node1", f"kill -TERM $({pids}) || true")


def wrap_command(name: str, script: str) -> None:
    """Make later jobs run the shell `script` before each call of the command `name`."""
    wrapper = Path("bin", name)
    wrapper.parent.mkdir(exist_ok=True)
    wrapper.write_text(
        f'#!/bin/bash\nreal={shutil.which(name)}\n{script}\nexec -a {name} "$real" "$@"\n'
    )
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{wrapper.parent.absolute()}:{os.environ['PATH']}"


@register_scenario
def steps_get_environment_despite_export_none() -> None:
    SlurmCluster(1)
    # `sbatch --export=NONE` sets this for a batch script that loads its modules and calls slurm.sh.
    complete_job(start_job(PROGRAM, 1, SLURM_EXPORT_ENV="NONE"))


@register_scenario
def srun_of_worker_passes_environment_despite_export_none() -> None:
    SlurmCluster(1)
    job = wait_for_end(start_job(SRUN_PROGRAM, 1, SLURM_EXPORT_ENV="NONE", SRUN_EXPORT_ENV="NONE"))
    assert job["JobState"] == "COMPLETED", job


@register_scenario
def mpiexec_of_worker_stays_on_its_node() -> None:
    SlurmCluster(2)
    job = wait_for_end(start_job(MPIEXEC_PROGRAM, 2, "--nodes=2"))
    assert job["JobState"] == "COMPLETED", job


@register_scenario
def gangs_survive_a_node_loss_and_a_requeue() -> None:
    cluster = SlurmCluster(5)
    shutil.copytree(Path(__file__).parents[2] / "examples/assimilation", ".", dirs_exist_ok=True)
    Path("finalize.c").write_text(FINALIZE_SOURCE)
    run_shell("mkdir scratch && mpicc -c finalize.c && mpifort -O2 model.f90 finalize.o -o model")
    # The nodes share a kernel, from which UCX would conclude that they share memory.
    os.environ.update(CYCLE_COUNT="8", UCX_TLS="tcp,self")
    # The filter waits after cycle N while the file hold-N exists.
    hold_path = "$TUPLELOG_ORIGINAL_DIRECTORY/hold-$(cat RESTART/cycle 2>/dev/null)"
    wrap_command("python3", f"while [[ -e {hold_path} ]]; do sleep 0.2; done")
    run_shell("touch hold-2 hold-5")
    job_id = submit_job("--nodes=4", TUPLELOG_SLOT_COUNT="5", **THREE_SERVER_VARIABLES)
    wait_for_output("cycle 2:")
    cluster.lose_node("node2")
    Path("hold-2").unlink()
    wait_for_output("cycle 5:")
    assert get_job(job_id)["Restarts"] == "0"
    request_requeue(job_id)
    wait_for_requeue(job_id)
    Path("hold-5").unlink()
    assert "node5" in run_command("scontrol", "show", "hostnames", complete_job(job_id)["NodeList"])
    assert Path("errors-ocean.txt").read_text() == run_command("./reference.sh")


def read_environment(node: str) -> dict[str, str]:
    """Return the variables of the worker of ENVIRONMENT_PROGRAM on `node`."""
    return dict(json.loads(Path(f"environment-{node}").read_text()))


@register_scenario
def env_pattern_copies_no_slurm_variable_of_batch_host() -> None:
    SlurmCluster(2, gpu_counts=(1, 2))
    write_job(ENVIRONMENT_PROGRAM, 2)
    run_shell("echo '# Workers read $SLURMD_NODENAME.' >>job.toml")
    options = "--env * --env SLURM_JOB_ID"
    complete_job(submit_job("--nodes=2", "--gpus=3", run_options=options, TUPLELOG_SLOT_COUNT="1"))
    environment = read_environment("node2")
    assert "SLURM_JOBID" not in environment
    assert environment["SLURMD_NODENAME"] == "node2"
    assert environment["CUDA_VISIBLE_DEVICES"] == "0,1"


@register_scenario
def workers_get_all_gpus_of_their_node() -> None:
    requests = ["--gpus=4 --ntasks-per-gpu=1", "--ntasks=4 --gpus-per-task=1", "--gpus-per-node=2"]
    check_gpu_requests((2, 2), requests)


@register_scenario
def workers_get_all_gpus_of_unequal_nodes() -> None:
    check_gpu_requests((2, 1, 2), ["--gpus=5"])


def check_gpu_requests(gpu_counts: tuple[int, ...], requests: list[str]) -> None:
    nodes = SlurmCluster(len(gpu_counts), gpu_counts).nodes
    for index, request in enumerate(requests):
        write_job(ENVIRONMENT_PROGRAM, len(nodes), space=f"ocean{index}")
        job_id = submit_job(f"--nodes={len(nodes)}", *request.split(), TUPLELOG_SLOT_COUNT="1")
        while get_job(job_id).get("JobState") not in END_STATES:
            assert not re.search("srun: fatal|Invalid generic resource", read_output()), request
            time.sleep(0.5)
        complete_job(job_id)
        for node, gpu_count in zip(nodes, gpu_counts, strict=True):
            expected = ",".join(map(str, range(gpu_count)))
            assert read_environment(node).get("CUDA_VISIBLE_DEVICES") == expected, request


@register_scenario
def worker_that_is_stopped_after_its_finish_writes_its_result_after_requeue() -> None:
    SlurmCluster(1)
    job_id = start_job(WRITING_PROGRAM, 2)
    wait_until(Path("finished").exists)
    request_requeue(job_id)
    wait_for_requeue(job_id)
    wait_for_output("resumed job")
    Path("write").touch()
    complete_job(job_id)
    assert Path("result").exists()


@register_scenario
def worker_that_leaves_its_loop_on_preemption_is_continued() -> None:
    SlurmCluster(1)
    program = f"""{PROLOGUE}
import signal, sys
def finish_early(*_):
    process.finish()
    sys.exit(0)
signal.signal(signal.SIGTERM, finish_early)
Path("handler").touch()
wait_for_file("stop")
Path("result").touch()
process.finish()
"""
    job_id = start_job(program, 1)
    wait_until(Path("handler").exists)
    run_command("scontrol", "requeue", job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)
    assert Path("result").exists()


@register_scenario
def job_that_a_requeued_array_element_submits_runs_and_requeues() -> None:
    SlurmCluster(1)
    inherited = {"SLURM_ARRAY_JOB_ID": "900", "SLURM_ARRAY_TASK_ID": "7"}
    inherited |= {"SLURM_RESTART_COUNT": "3", "SLURM_MEM_PER_CPU": "10", "SLURM_MEM_PER_NODE": "10"}
    job_id = start_job(PROGRAM, 1, **inherited)
    request_requeue(job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def array_element_runs_and_requeues() -> None:
    SlurmCluster(1)
    job_id = start_job(PROGRAM, 1, "--array=7") + "_7"
    request_requeue(job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def cancelled_job_stays_stopped_beside_another() -> None:
    SlurmCluster(1)
    cancel_job(start_job(PROGRAM, 1))
    write_job(PROGRAM, 1, space="corrected")
    job_id = submit_job()
    wait_until(lambda: ["corrected", "0", "node1"] in list_starts())
    assert [job["state"] for job in query_cluster("job", "list")] == ["suspended", "running"]
    complete_job(job_id)
    assert [space for space, _, _ in list_starts()].count("ocean") == 1


@register_scenario
def cancelled_job_is_suspended_for_prepare_command() -> None:
    SlurmCluster(1)
    cancel_job(start_job(PROGRAM, 1))
    # `job update` is refused unless the job is suspended or has failed.
    command = "tuplelog job update ocean --max-failures 9; echo >>prepared"
    job_id = submit_job(TUPLELOG_PREPARE_COMMAND=command)
    wait_for_output("resumed job")
    assert Path("prepared").exists()
    request_requeue(job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)
    assert Path("prepared").read_text() == "\n"


@register_scenario
def spare_slots_take_all_processes_of_lost_node() -> None:
    cluster = SlurmCluster(2)
    job_id = start_job(PROGRAM, 4, "--nodes=2", TUPLELOG_INIT_OPTIONS=SHARD_OPTIONS)
    spare_slot_counts = [row.get("spare_slot_count") for row in query_cluster("node", "list")]
    assert spare_slot_counts == [None, 2, 2]
    cluster.lose_node("node2")
    assert complete_job(job_id)["Restarts"] == "0"


@register_scenario
def node_loss_without_free_slot_requeues() -> None:
    cluster = SlurmCluster(3)
    job_id = start_job(
        PROGRAM,
        4,
        "--nodes=2",
        TUPLELOG_INIT_OPTIONS=SHARD_OPTIONS,
        TUPLELOG_AGENT_OPTIONS="--spare-slots 0",
        TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS="20",
    )
    cluster.lose_node("node2")
    wait_for_requeue(job_id)
    assert complete_job(job_id)["NodeList"] == "node[1,3]"


@register_scenario
def reboot_restarts_only_workers_of_that_node() -> None:
    cluster = SlurmCluster(2)
    job_id = start_job(PROGRAM, 2, "--nodes=2", TUPLELOG_SLOT_COUNT="1")
    cluster.kill_node("node2")
    cluster.start_node("node2")
    wait_for_starts(3)
    complete_job(job_id)
    ranks = [rank for _, rank, _ in list_starts()]
    survivor = next(rank for _, rank, host in list_starts() if host == "node1")
    assert ranks.count(survivor) == 1, list_starts()


@register_scenario
def agent_returns_after_kill_of_its_task() -> None:
    SlurmCluster(2)
    wrap_command("tuplelog", '[[ $1 != agent ]] || echo $PPID >>"loops-$SLURMD_NODENAME"')
    job_id = start_job(PROGRAM, 1, "--nodes=2")
    loops = Path("loops-node2")
    wait_until(loops.exists)
    run_on_node(job_id, "node2", f"kill -KILL {wait_until(loops.read_text).split()[0]}")
    wait_until(lambda: len(set(loops.read_text().split())) == 2)
    complete_job(job_id)


@register_scenario
def job_without_progress_is_not_requeued_forever() -> None:
    SlurmCluster(1)
    # Nothing puts this tuple.
    program = PROLOGUE + "process.take(('task', int))"
    job_id = start_job(program, 1, "--time=2", TUPLELOG_MAX_IDLE_ALLOCATION_COUNT="1")
    job = wait_for_end(job_id)
    assert job["ExitCode"] == "1:0", job
    assert job["Restarts"] != "0", job
    assert "made no progress" in read_output()


@register_scenario
def checkpoint_without_calls_counts_as_progress() -> None:
    SlurmCluster(1)
    program = f"""{PROLOGUE}
process.checkpoint(os.urandom(16), wait=True)
wait_for_file("stop")
process.finish()
"""
    job_id = start_job(program, 1, "--time=2", TUPLELOG_MAX_IDLE_ALLOCATION_COUNT="1")
    wait_until(lambda: get_job(job_id).get("Restarts") == "2" or "no progress" in read_output())
    assert "no progress" not in read_output()


@register_scenario
def rewritten_state_is_not_requeued_forever() -> None:
    SlurmCluster(1)
    # Only the modification time of the file differs between allocations.
    program = f"""{PROLOGUE}
process.restore_directory("RESTART")
Path("RESTART").mkdir(exist_ok=True)
Path("RESTART/input.nml").write_text("days = 30")
Path("RESTART/grid").write_bytes(bytes(2 << 20))
process.checkpoint_directory("RESTART", wait=True)
wait_for_file("stop")
"""
    job_id = start_job(program, 1, "--time=2", TUPLELOG_MAX_IDLE_ALLOCATION_COUNT="1")
    wait_until(lambda: get_job(job_id).get("Restarts") == "2" or "no progress" in read_output())
    assert "no progress" in read_output()


@register_scenario
def batch_host_loss_during_wait_for_lock_requeues() -> None:
    cluster = SlurmCluster(3)
    start_job(PROGRAM, 1)
    job_id = submit_job("--nodes=2", TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS="20")
    wait_for_output("waiting for another allocation")
    cluster.lose_node("node2")
    wait_for_requeue(job_id)


@register_scenario
def batch_host_loss_near_time_limit_requeues() -> None:
    cluster = SlurmCluster(2)
    job_id = start_job(PROGRAM, 1, "--nodes=2", TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS="3600")
    run_command("scontrol", "update", f"JobId={job_id}", "EndTime=now+30seconds")
    cluster.lose_node("node1")
    wait_for_requeue(job_id)


@register_scenario
def restored_directory_resumes_its_job() -> None:
    SlurmCluster(3)
    cancel_job(start_job(PROGRAM, 2, "--nodes=3", **THREE_SERVER_VARIABLES))
    run_command("tuplelog", "backup", "--dir", "cluster", "backup")
    shutil.rmtree("cluster")
    run_command("tuplelog", "restore", "backup", "--dir", "cluster")
    job_id = submit_job("--nodes=3")
    wait_for_output("resumed job")
    complete_job(job_id)


@register_scenario
def drain_stays_with_its_node() -> None:
    SlurmCluster(3)
    job_id = start_job(
        PROGRAM, 1, "--nodes=2", "--nodelist=node[1-2]", TUPLELOG_INIT_OPTIONS=SHARD_OPTIONS
    )
    query_cluster("node", "drain", "node1", "--agent", "--wait")
    cancel_job(job_id)
    submit_job("--nodes=2", "--nodelist=node[2-3]")
    wait_for_output("resumed job")
    wait_until(lambda: any(row["name"] == "node3" for row in query_cluster("node", "list")))
    rows = query_cluster("node", "list")
    assert [row["name"] for row in rows if row["state"] == "draining"] == ["node1"], rows


@register_scenario
def requeue_outlasts_controller_outage() -> None:
    cluster = SlurmCluster(1)
    # Each request to requeue waits for the outage, and records that it has failed.
    wrap_command(
        "scontrol",
        """if [[ $1 == requeue && ! -e failed ]]; then
            touch requested; until [[ -e stopped ]]; do sleep 0.2; done
            "$real" "$@" || { touch failed; exit 1; }
        fi""",
    )
    job_id = start_job(PROGRAM, 1)
    request_requeue(job_id)
    wait_until(Path("requested").exists)
    cluster.controller.terminate()
    cluster.controller.wait()
    Path("stopped").touch()
    wait_until(Path("failed").exists)
    cluster.start_controller()
    wait_for_requeue(job_id)
    complete_job(job_id)


def start_operator_suspension(space: str = "ocean") -> subprocess.Popen[bytes]:
    """Start a suspension of COOPERATIVE_PROGRAM."""
    wait_until(Path("cooperative").exists)
    command = f"tuplelog --cluster cluster/client.toml job suspend {space} --timeout 1h"
    suspension = subprocess.Popen(command.split())
    wait_until(lambda: query_cluster("job", "list")[-1]["state"] == "suspending")
    return suspension


@register_scenario
def operator_suspension_is_not_resumed_after_signal() -> None:
    SlurmCluster(1)
    variables = PASS_LOG_VARIABLES | {"TUPLELOG_SUSPEND_TIMEOUT_SECONDS": "3600"}
    job_id = start_job(COOPERATIVE_PROGRAM, 1, **variables)
    suspension = start_operator_suspension()
    request_requeue(job_id)
    wait_for_passes(3)
    Path("stop").touch()
    suspension.wait()
    job = wait_for_end(job_id)
    assert (job["ExitCode"], job["Restarts"]) == ("75:0", "0"), job


@register_scenario
def operator_suspension_is_not_resumed_after_preemption() -> None:
    SlurmCluster(1)
    job_id = start_job(COOPERATIVE_PROGRAM, 1)
    start_operator_suspension().kill()
    run_command("scontrol", "requeue", job_id)
    wait_for_requeue(job_id)
    assert wait_for_end(job_id)["ExitCode"] == "75:0"
    assert len(list_starts()) == 1


@register_scenario
def suspension_by_signal_of_preemption_is_resumed() -> None:
    SlurmCluster(1)
    wrap_command("tuplelog", "[[ $3 != run ]] || echo $$ $PPID >pids")
    job_id = start_job(PROGRAM, 1, **PASS_LOG_VARIABLES)
    wait_for_passes(2)
    # Slurm signals both at once. Here the script handles its signal only at the requeue.
    run_pid, script_pid = Path("pids").read_text().split()
    stop = f"kill -STOP {script_pid}; until grep -q 'T (stopped)' /proc/{script_pid}/status"
    run_on_node(job_id, "node1", f"{stop}; do sleep 0.1; done; kill -TERM {script_pid} {run_pid}")
    wait_until(lambda: query_cluster("job", "list")[0]["state"] != "running")
    run_command("scontrol", "requeue", job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def one_waiter_takes_over_and_old_holder_exits() -> None:
    SlurmCluster(3)
    first_id = start_job(PROGRAM, 1, TUPLELOG_INIT_OPTIONS=SHARD_OPTIONS)
    run_command("scontrol", "suspend", first_id)
    waiter_ids = [
        submit_job(f"--nodelist={node}", TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS="20")
        for node in ("node2", "node3")
    ]
    wait_for_output("resumed job")
    run_command("scontrol", "resume", first_id)
    job = wait_for_end(first_id)
    assert (job["ExitCode"], job["Restarts"]) == ("75:0", "0"), job
    assert read_output().count("resumed job") == 1
    for job_id in waiter_ids:
        complete_job(job_id)


@register_scenario
def interrupted_init_is_repeated() -> None:
    SlurmCluster(1)
    # The first `init` stops after some of its files.
    wrap_command(
        "tuplelog",
        """if [[ $1 == init && ! -e interrupted ]]; then
            "$real" "$@" && rm "$3"/*.toml "$3"/bootstrap-token && touch interrupted
            exec sleep infinity
        fi""",
    )
    write_job(PROGRAM, 1)
    job_id = submit_job()
    wait_until(Path("interrupted").exists)
    run_command("scontrol", "requeue", job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)


def list_commands(pattern: str) -> list[str]:
    """Return the processes of all nodes whose command line matches `pattern`."""
    lines = run_command("ps", "-eww", "-o", "pid=,args=").splitlines()
    return [line for line in lines if re.match(rf" *\d+ \S*{pattern}", line)]


def list_server_nodes(index: int) -> list[str]:
    return re.findall(rf"starting server-{index} on (\w+)", read_output())


@register_scenario
def disconnected_node_releases_its_server_and_agent() -> None:
    cluster = SlurmCluster(4)
    job_id = start_job(PROGRAM, 3, "--nodes=3", **THREE_SERVER_VARIABLES)
    (old_server,) = list_commands("tuplelog server .*--name server-1 ")
    cluster.disconnect_node("node2")
    cluster.set_node_down("node2")
    wait_until(lambda: old_server not in list_commands("tuplelog server"))
    request_requeue(job_id)
    wait_for_output("resumed job")
    wait_until(lambda: not list_commands("tuplelog agent .*agents/node2 "))
    complete_job(job_id)


@register_scenario
def servers_keep_their_nodes_between_allocations() -> None:
    SlurmCluster(4)
    cancel_job(start_job(PROGRAM, 1, "--nodes=3", "--nodelist=node[1-3]", **THREE_SERVER_VARIABLES))
    submit_job("--nodes=3", "--nodelist=node[2-4]", **THREE_SERVER_VARIABLES)
    wait_for_output("resumed job")
    assert [list_server_nodes(index)[-1] for index in range(3)] == ["node4", "node2", "node3"]


@register_scenario
def disconnected_batch_host_requeues_and_releases_directory() -> None:
    cluster = SlurmCluster(4)
    job_id = start_job(PROGRAM, 3, "--nodes=3", **THREE_SERVER_VARIABLES)
    (old_client,) = list_commands("tuplelog --cluster .* run ")
    cluster.disconnect_node("node1")
    # The requeue does not depend on Slurm noticing the failure.
    wait_for_requeue(job_id)
    cluster.set_node_down("node1")
    wait_for_output("resumed job")
    wait_until(lambda: old_client not in list_commands("tuplelog"))
    complete_job(job_id)


@register_scenario
def controller_outage_is_no_disconnection() -> None:
    cluster = SlurmCluster(3)
    wrap_command("scontrol", '[[ $1 != ping ]] || echo >>"pings-$SLURMD_NODENAME"')
    job_id = start_job(PROGRAM, 1, "--nodes=2", TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS="30")
    submit_job(TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS="30")
    wait_for_output("waiting for another allocation")
    cluster.controller.terminate()
    cluster.controller.wait()
    # The watcher pings once for each 6 s that it counts, so 6 pings exceed the timeout.
    pings = Path("pings-node2")
    wait_until(lambda: pings.exists() and len(pings.read_text()) >= 6)
    cluster.start_controller()
    wait_until(lambda: get_job(job_id).get("JobState"))
    assert "taking over" not in read_output()
    assert complete_job(job_id)["Restarts"] == "0"


@register_scenario
def full_output_file_system_does_not_end_chain() -> None:
    run_shell("mkdir home && mount -t tmpfs -o size=1m tmpfs home && ln -s home/slurm.out .")
    SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    run_shell("! head -c 2M /dev/zero >>slurm.out")
    request_requeue(job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def full_state_directory_does_not_end_chain() -> None:
    # Only the files of the script are affected.
    run_shell("mkdir -p cluster/slurm && mount -t tmpfs -o size=1m tmpfs cluster/slurm")
    SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    run_shell(
        "find cluster/slurm -type f -exec truncate --size=0 {} + ;"
        " ! head -c 2M /dev/zero >cluster/slurm/filler"
    )
    run_command("scontrol", "update", f"JobId={job_id}", "EndTime=now+70seconds")
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def operator_suspension_after_batch_host_loss_is_kept() -> None:
    cluster = SlurmCluster(4)
    # The watchers wait, so that the suspension precedes the requeue.
    variables = THREE_SERVER_VARIABLES | {"TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS": "3600"}
    job_id = start_job(PROGRAM, 3, "--nodes=3", **variables)
    cluster.lose_node("node1")
    assert query_cluster("job", "suspend", "ocean", "--timeout", "0")["state"] == "suspended"
    run_command("scontrol", "requeue", job_id)
    wait_for_requeue(job_id)
    wait_until(lambda: "resumed job" in read_output() or "the job was suspended" in read_output())
    assert "resumed job" not in read_output()
    assert wait_for_end(job_id)["ExitCode"] == "75:0"


@register_scenario
def killed_client_is_replaced() -> None:
    SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    for restart_count in (1, 2):
        clients = wait_until(lambda: list_commands("tuplelog --cluster .* run "))
        run_shell(f"kill -KILL {clients[0].split()[0]}")
        while read_output().count("the client ended") < restart_count:
            assert get_job(job_id)["JobState"] == "RUNNING"
            time.sleep(0.5)
    assert len(list_starts()) == 1
    request_requeue(job_id)
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def removed_server_runs_only_after_activation() -> None:
    SlurmCluster(1)
    variables = {"TUPLELOG_SERVER_COUNT": "2", "TUPLELOG_HEARTBEAT_TIMEOUT_SECONDS": "3600"}
    cancel_job(start_job(PROGRAM, 1))
    job_id = submit_job(**variables)
    wait_for_output("resumed job")
    wait_until(lambda: any(row["name"] == "server-1" for row in query_cluster("node", "list")))
    query_cluster("node", "drain", "server-1", "--wait")
    query_cluster("node", "remove", "server-1")
    wait_until(lambda: not list_commands("tuplelog server .*--name server-1 "))
    cancel_job(job_id)
    job_id = submit_job(**variables)
    wait_for_output("resumed job", 2)
    assert len(list_server_nodes(1)) == 1
    query_cluster("node", "activate", "server-1")
    wait_until(lambda: len(list_server_nodes(1)) == 2)
    complete_job(job_id)


@register_scenario
def failing_server_is_restarted_with_backoff() -> None:
    SlurmCluster(1)
    wrap_command("tuplelog", "[[ $1 != server ]] || exit 1")
    write_job(PROGRAM, 1)
    start_time = time.monotonic()
    submit_job()
    wait_for_output("starting server-0", 6)
    # The intervals are at least 2, 4, 8, 16 and 32 s.
    assert time.monotonic() - start_time >= 62


@register_scenario
def batch_host_loss_before_first_step_requeues() -> None:
    cluster = SlurmCluster(3)
    wrap_command("srun", "[[ $SLURMD_NODENAME != node1 ]] || { touch blocked; sleep infinity; }")
    write_job(PROGRAM, 1)
    job_id = submit_job("--nodes=2")
    wait_until(Path("blocked").exists)
    cluster.lose_node("node1")
    # Slurm decides when it sets the node down, and no process of the job is left to act later.
    if get_job(job_id)["Restarts"] == "0":
        sys.exit(KNOWN_BUG_STATUS)
    complete_job(job_id)


@register_scenario
def late_operator_suspension_is_kept() -> None:
    SlurmCluster(1)
    job_id = start_job(COOPERATIVE_PROGRAM, 1, TUPLELOG_SUSPEND_TIMEOUT_SECONDS="3600")
    wait_until(Path("cooperative").exists)
    request_requeue(job_id)
    wait_until(lambda: query_cluster("job", "list")[0]["state"] == "suspending")
    # The script must not end the servers before the command has returned.
    pid = stop_supervisor()
    Path("stop").touch()
    assert query_cluster("job", "suspend", "ocean")["state"] == "suspended"
    run_shell(f"kill -CONT {pid}")
    assert not is_job_resumed_before_end(job_id)
    assert wait_for_end(job_id)["ExitCode"] == "75:0"


@register_scenario
def file_system_error_on_batch_host_does_not_end_chain() -> None:
    cluster = SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    cluster.run_in_namespaces("node1", "mount -t tmpfs -o ro tmpfs cluster/slurm")
    request_requeue(job_id)
    while "job 1 suspended" not in read_output():
        assert get_job(job_id)["JobState"] == "RUNNING"
        time.sleep(0.5)
    cluster.run_in_namespaces("node1", "umount --lazy cluster/slurm")
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def shutdown_of_batch_host_requeues() -> None:
    cluster = SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    shut_down_batch_host(cluster)
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def sigterm_to_script_alone_does_not_requeue() -> None:
    SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    run_command("scancel", "--batch", "--signal=TERM", job_id)
    while (job := get_job(job_id)).get("JobState") not in END_STATES:
        assert job.get("Restarts", "0") == "0", job
        time.sleep(0.5)
    assert job["Restarts"] == "0", job


@register_scenario
def run_waits_for_unreadable_cluster_file() -> None:
    SlurmCluster(1)
    write_job(PROGRAM, 1)
    job_id = submit_job(TUPLELOG_PREPARE_COMMAND="mv cluster/client.toml hidden")
    wait_for_output('client.toml": No such file or directory (os error 2); retrying', 2)
    Path("hidden").rename("cluster/client.toml")
    complete_job(job_id)


@register_scenario
def server_leaves_broken_node_for_node_of_another_server() -> None:
    SlurmCluster(2)
    wrap_command("tuplelog", "[[ $1 != server || $SLURMD_NODENAME != node2 ]] || exit 1")
    write_job(PROGRAM, 1)
    job_id = submit_job("--nodes=2", TUPLELOG_SERVER_COUNT="3")
    wait_for_output("starting server-1", 4)
    assert list_server_nodes(1)[:4] == ["node2", "node2", "node2", "node1"]
    complete_job(job_id)


def is_job_resumed_before_end(job_id: str) -> bool:
    """Wait until `run` resumes the job, or Slurm job `job_id` ends."""
    wait_until(
        lambda: "resumed job" in read_output() or get_job(job_id).get("JobState") in END_STATES
    )
    return "resumed job" in read_output()


@register_scenario
def shutdown_keeps_recent_operator_suspension() -> None:
    cluster = SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    pid = stop_supervisor()
    query_cluster("job", "suspend", "ocean", "--timeout", "0")
    shut_down_batch_host(cluster)
    run_shell(f"kill -CONT {pid}")
    assert not is_job_resumed_before_end(job_id)
    assert len(list_starts()) == 1


@register_scenario
def long_file_system_outage_does_not_end_chain() -> None:
    cluster = SlurmCluster(1)
    job_id = start_job(PROGRAM, 1)
    cluster.run_in_namespaces("node1", "mount -t tmpfs -o ro tmpfs cluster/slurm")
    request_requeue(job_id)
    wait_for_output("job 1 suspended")
    time.sleep(LONG_OUTAGE_SECONDS)
    cluster.run_in_namespaces("node1", "umount --lazy cluster/slurm")
    wait_for_requeue(job_id)
    complete_job(job_id)


@register_scenario
def long_file_system_outage_after_requeue_does_not_end_chain() -> None:
    cluster = SlurmCluster(1)
    wrap_command("scontrol", "[[ $1 != requeue ]] || mount -t tmpfs -o ro tmpfs cluster/slurm")
    job_id = start_job(PROGRAM, 1)
    request_requeue(job_id)
    wait_for_output("cannot create ")
    time.sleep(LONG_OUTAGE_SECONDS)
    cluster.run_in_namespaces("node1", "umount --lazy cluster/slurm")
    complete_job(job_id)


@register_scenario
def file_system_outage_during_init_does_not_end_chain() -> None:
    SlurmCluster(1)
    wrap_command(
        "tuplelog",
        """if [[ $1 == init && ! -e outage ]]; then
            mount -t tmpfs -o ro tmpfs cluster && touch outage
            trap 'umount --lazy cluster' EXIT
            "$real" "$@"
            exit
        fi""",
    )
    write_job(PROGRAM, 1)
    complete_job(submit_job())
    assert Path("outage").exists()


def is_requeued_twice(statement: str) -> bool:
    """Run a program that executes `statement`, polls, and saves a constant checkpoint."""
    SlurmCluster(1)
    program = f"""{PROLOGUE}
if process.restored_checkpoint is None:
    process.put(("step", 0))
else:
    Path("restored").touch()
{statement}
while not process.is_suspend_requested():
    Path("polled-" + os.environ.get("SLURM_RESTART_COUNT", "0")).touch()
    time.sleep(0.2)
process.suspend(b"last step")
"""
    # The 1 s of DEFAULT_VARIABLES may expire before a lease renewal reports the suspension.
    job_id = start_job(
        program, 1, TUPLELOG_MAX_IDLE_ALLOCATION_COUNT="1", TUPLELOG_SUSPEND_TIMEOUT_SECONDS="3600"
    )
    wait_until(Path("polled-0").exists)
    run_command("scontrol", "update", f"JobId={job_id}", "EndTime=now+70seconds")
    wait_for_requeue(job_id)
    run_command("scontrol", "update", f"JobId={job_id}", "TimeLimit=UNLIMITED")
    wait_until(Path("polled-1").exists)
    assert Path("restored").exists(), "the first suspension saved no checkpoint"
    run_command("scontrol", "update", f"JobId={job_id}", "EndTime=now+70seconds")
    wait_until(lambda: get_job(job_id).get("Restarts") == "2" or "no progress" in read_output())
    return "no progress" not in read_output()


@register_scenario
def polling_job_is_not_requeued_forever() -> None:
    assert not is_requeued_twice("pass")


@register_scenario
def replaced_tuple_counts_as_progress() -> None:
    assert is_requeued_twice('process.put(("step", process.take(("step", int))[1] + 1))')


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
