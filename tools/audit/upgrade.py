"""Starts the workloads on an earlier release, kills everything, and continues on the new one."""

import os
import subprocess
import sys
import time
from pathlib import Path

from audit.campaign import Schedule, run_campaign
from audit.cluster import Cluster
from audit.faults import FaultInjector
from audit.history import History
from audit.parameters import GROUP_SIZES

#: Enough for snapshots in every kind of log.
OLD_RELEASE_SECONDS = 45


def install_wheel(wheel: Path) -> None:
    """Replaces the package in the temporary environment. This process keeps the one it imported."""
    options = ["--quiet", "--no-index", "--no-deps", "--force-reinstall"]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, wheel], check=True)


def describe_replays(history: History, upgrade_time: float) -> str:
    calls = [
        call
        for call in history.calls
        if call.end_time < upgrade_time < max(run.start_time for run in call.executions)
    ]
    restored_count = sum(
        next(worker for worker in workers if worker.start_time > upgrade_time).restored_index > 0
        for workers in history.workers_by_process.values()
        if workers[0].start_time < upgrade_time < workers[-1].start_time
    )
    return f"replayed {len(calls)} calls and restored {restored_count} checkpoints of the old wheel"


def run_upgrade(directory: Path, seed: int, old_wheel: Path) -> tuple[History, list[str]]:
    cluster, upgrade_times = Cluster(directory / "cluster"), []

    def get_schedule(injector: FaultInjector) -> Schedule:
        def upgrade_cluster() -> None:
            time.sleep(OLD_RELEASE_SECONDS)
            status = cluster.get_status()
            injector.kill_everything()
            print({key: status[key] for key in ("tuple_count", "chunk_count", "checkpoint_bytes")})
            print(len(list(cluster.directory.rglob("*.snapshot"))), "snapshots of the old wheel")
            install_wheel(Path(os.environ["AUDIT_WHEEL"]))
            upgrade_times.append(time.monotonic())
            store_directories = set(cluster.directory.glob("data/*/store-*"))
            cluster.start()
            cluster.wait_until_healthy()
            assert set(cluster.directory.glob("data/*/store-*")) == store_directories

        after_upgrade: Schedule = [injector.kill_workers, injector.kill_all_servers]
        return [injector.kill_workers, upgrade_cluster, *after_upgrade, injector.pause_takers]

    install_wheel(old_wheel)
    history, failures = run_campaign(directory, seed, GROUP_SIZES, get_schedule)
    for upgrade_time in upgrade_times:
        print(describe_replays(history, upgrade_time))
    return history, failures
