"""Runs the workloads through the fault schedule, and returns what the clients saw."""

import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import tuplelog
from audit.checks import LOG_COUNTERS, is_job_exit_correct
from audit.cluster import Cluster, wait_until
from audit.faults import MIN_STANDBY_STALL_SECONDS, SPACE, FaultInjector
from audit.history import History, read_history
from audit.parameters import GROUP_SIZES, MODEL_COUNT
from audit.recording import create_item, create_template

CLUSTER_OPTIONS = "--servers 5 --agents 5 --racks 5 -- --threads 2 --disk-quota 512MiB"
#: So small that replays read the disks, including the corrupt one.
CACHE_OPTIONS = "--cache-size 1MiB"
STOP_TUPLE = ("stop", 0, "stop", 0, b"")
CHUNK_THRESHOLD_BYTES = 32 * 1024
Schedule = list[Callable[[], None]]


def write_job_file(path: Path, history_directory: Path, group_sizes: dict[str, int]) -> None:
    lines = [f'space = "{SPACE}"', 'replay_budget = "3s"']
    for role, count in group_sizes.items():
        command = [sys.executable, "-m", "audit.workloads", role, str(history_directory)]
        lines += ["[[group]]", f'name = "{role}"', f"count = {count}"]
        lines += [f"command = {json.dumps(command)}"]
    path.write_text("\n".join(lines))


def start_job(
    cluster: Cluster, history_directory: Path, group_sizes: dict[str, int], options: Sequence[str]
) -> None:
    cluster.start(*CLUSTER_OPTIONS.split(), *CACHE_OPTIONS.split())
    job_file = history_directory.with_name("job.toml")
    write_job_file(job_file, history_directory, group_sizes)
    cluster.run_checked("run", "--detach", *options, str(job_file))
    wait_until(lambda: len(list(history_directory.iterdir())) >= sum(group_sizes.values()), 60)


def inject_faults(cluster: Cluster, schedule: Schedule, waiter_counts: list[int]) -> None:
    for inject_fault in schedule:
        print(f"{time.monotonic():.1f} {inject_fault.__name__}", file=sys.stderr)
        inject_fault()
        time.sleep(1.5)
        # A shorter timeout keeps the next fault from waiting for the recovery from this one.
        status = json.loads(cluster.run_checked("status", "--json", "--timeout", "300ms"))
        waiter_counts.append(status.get("waiter_count", 0))


def open_process(cluster: Cluster, name: str) -> tuplelog.Process:
    return tuplelog.open(cluster=cluster.client_file, space=SPACE, name=name, deadline=60)


def finish_job(cluster: Cluster) -> subprocess.CompletedProcess[str]:
    with open_process(cluster, "stop") as process:
        process.put(STOP_TUPLE)
    return cluster.run("job", "attach", SPACE)


def is_settled(cluster: Cluster, chunk_count: int) -> bool:
    status = cluster.get_status()
    is_trimmed = not any(status[counter] for counter in LOG_COUNTERS)
    return bool(status["healthy"] and is_trimmed and status["chunk_count"] == chunk_count)


@contextlib.contextmanager
def collect_failure(failures: list[str]) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        failures.append(f"{type(error).__name__}: {error}")


def run_campaign(
    directory: Path,
    seed: int,
    group_sizes: dict[str, int] = GROUP_SIZES,
    get_schedule: Callable[[FaultInjector], Schedule] = FaultInjector.get_schedule,
    job_options: Sequence[str] = (),
) -> tuple[History, list[str]]:
    """Also returns the steps that failed, so that the history of a job that hangs is checked."""
    cluster, history_directory = Cluster(directory / "cluster"), directory / "history"
    history_directory.mkdir(parents=True)
    start_job(cluster, history_directory, group_sizes, job_options)
    injector = FaultInjector(cluster, history_directory, seed)
    failures: list[str] = []
    waiter_counts: list[int] = []
    remaining, job_exit = [], None
    with collect_failure(failures):
        inject_faults(cluster, get_schedule(injector), waiter_counts)
    with collect_failure(failures):
        job_exit = finish_job(cluster)
        # A finished job keeps the last checkpoint of each worker until then.
        cluster.run_checked("job", "delete", SPACE)
    with collect_failure(failures), open_process(cluster, "end") as process:
        remaining = process.read_all(create_template(None, None))
    # Every remaining payload is far from the chunk threshold, and fits in one chunk.
    chunk_count = sum(len(fields[4]) > CHUNK_THRESHOLD_BYTES for fields in remaining)
    wait_until(lambda: is_settled(cluster, chunk_count), 60)
    status = cluster.get_status()
    cluster.stop()

    history = read_history(history_directory)
    history.add_external_put(create_item(STOP_TUPLE))
    history.remaining = [create_item(fields) for fields in remaining]
    history.failure_times, history.outages = injector.failure_times, injector.outages
    history.remaining_chunk_count, history.waiter_counts = chunk_count, waiter_counts
    history.final_status = status
    # Only a schedule with standbys silences or degrades a machine.
    for ip, impairment in injector.impairments:
        history.add_impairment(ip, impairment, MIN_STANDBY_STALL_SECONDS)
    if job_exit and not is_job_exit_correct(history, job_exit.returncode, job_exit.stderr):
        failures.append(f"job attach exited with {job_exit.returncode}: {job_exit.stderr}")
    return history, failures


def run_short_campaign(directory: Path, seed: int) -> tuple[History, list[str]]:
    return run_campaign(directory, seed, GROUP_SIZES, FaultInjector.get_short_schedule)


def run_standby_campaign(directory: Path, seed: int) -> tuple[History, list[str]]:
    get_schedule = FaultInjector.get_standby_schedule
    history, failures = run_campaign(directory, seed, GROUP_SIZES, get_schedule, ["--standby"])
    if history.promotion_count == 0 or not any(worker.is_standby for worker in history.workers):
        failures.append("expected both a promoted and a discarded standby")
    return history, failures


def run_model_campaign(directory: Path, seed: int) -> tuple[History, list[str]]:
    """A step of the role `array` retains up to 12 MiB."""
    group_sizes = GROUP_SIZES | {"model": MODEL_COUNT}
    options = ["--standby", "--retention-limit", "16MiB"]
    return run_campaign(directory, seed, group_sizes, FaultInjector.get_model_schedule, options)
