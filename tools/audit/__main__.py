"""Runs the audit and prints a verdict per promise. Start it with `audit/run.sh`."""

import argparse
import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.campaign import (
    run_campaign,
    run_model_campaign,
    run_short_campaign,
    run_standby_campaign,
)
from audit.checks import measure_recovery_times
from audit.history import History
from audit.probes import PROBE_GROUPS, find_probes
from audit.promises import PROMISES
from audit.upgrade import run_upgrade

SHOWN_VIOLATION_COUNT = 3
PROBE_TIMEOUT_SECONDS = 600
PARTS = ["campaign", "standbys", "models", *PROBE_GROUPS]


def print_verdict(source: str, text: str, violations: list[str]) -> None:
    print(f"{'FAIL' if violations else 'pass'}  {source:<12} {text}")
    for violation in violations[:SHOWN_VIOLATION_COUNT]:
        print(f"      {violation}")
    if len(violations) > SHOWN_VIOLATION_COUNT:
        print(f"      and {len(violations) - SHOWN_VIOLATION_COUNT} more")


def print_summary(name: str, history: History) -> None:
    replay_count = sum(len(call.executions) - 1 for call in history.calls)
    fenced_count = sum("FencedError" in (worker.error or "") for worker in history.workers)
    standby_count = sum(worker.is_standby for worker in history.workers)
    longest = max((seconds for _, seconds in measure_recovery_times(history)), default=0)
    print(
        f"{name}: {len(history.calls)} calls, {replay_count} repeated executions, "
        f"{len(history.workers_by_process)} processes, {len(history.failure_times)} lost workers, "
        f"{history.promotion_count} promoted and {standby_count} other standbys, "
        f"{fenced_count} fenced, {len(history.remaining)} remaining tuples, "
        f"longest recovery {longest:.1f} s, waiter counts {history.waiter_counts}"
    )


def run_probes(directory: Path, groups: list[str]) -> dict[str, list[str]]:
    """Runs one group at a time, each in a network without the packet filters of the others."""
    results: dict[str, list[str]] = {}
    # bash stays as process 1, which reaps the killed nodes.
    script = 'ip link set lo up && "$0" -m audit.probes "$1" "$2"; exit $?'
    namespaces = ["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child"]
    for group in groups:
        command = ["bash", "-c", script, sys.executable]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([*namespaces, *command, directory, group], timeout=PROBE_TIMEOUT_SECONDS)
        path = directory / f"{group}.json"
        finished = json.loads(path.read_text()) if path.exists() else {}
        for name in find_probes(group):
            results[name] = finished.get(name, ["the probe did not finish"])
    return results


def list_panics(directory: Path) -> list[str]:
    """A server reopens a replica that panics, so no client would notice."""
    paths = [*directory.rglob("logs/*.log"), *directory.rglob("output/*/*/*.log")]
    lines = ((path, line) for path in paths for line in path.read_bytes().splitlines())
    return [f"{path}: {line[:300]!r}" for path, line in lines if b"panicked" in line]


def run_audit(directory: Path, arguments: argparse.Namespace) -> bool:
    """Returns whether every promise of the selected parts held."""
    parts, campaigns = arguments.only, {}
    with ThreadPoolExecutor() as executor:
        if arguments.upgrade_from:
            parts = []
            campaigns["upgrade"] = run_upgrade(directory, arguments.seed, arguments.upgrade_from)
        probes = executor.submit(run_probes, directory, [p for p in parts if p in PROBE_GROUPS])
        if "campaign" in parts:
            campaigns["campaign"] = run_campaign(directory, arguments.seed)
        if "short" in parts:
            campaigns["short"] = run_short_campaign(directory / "short", arguments.seed)
        if "standbys" in parts:
            campaigns["standbys"] = run_standby_campaign(directory / "standbys", arguments.seed)
        if "models" in parts:
            campaigns["models"] = run_model_campaign(directory / "models", arguments.seed)
    histories = {name: history for name, (history, _) in campaigns.items()}
    verdicts = []
    for source, text, test in PROMISES:
        if isinstance(test, str):
            if test in probes.result():
                verdicts.append((source, text, probes.result()[test]))
        elif histories:
            found = [f"{name}: {line}" for name in histories for line in test(histories[name])]
            verdicts.append((source, text, found))
    failures = [failure for _, failures in campaigns.values() for failure in failures]
    verdicts.append(("audit", "Every command of the audit succeeded", failures))
    verdicts.append(("audit", "No node or worker panicked", list_panics(directory)))
    for verdict in verdicts:
        print_verdict(*verdict)
    for name, history in histories.items():
        print_summary(name, history)
    return not any(violations for _, _, violations in verdicts)


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run.sh [WHEEL]", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="of the faults")
    parser.add_argument("--keep", action="store_true", help="keep the files of a run that passes")
    parser.add_argument(
        "--only", nargs="+", choices=[*PARTS, "short"], default=PARTS, help="parts to run"
    )
    parser.add_argument(
        "--upgrade-from", type=Path, metavar="OLD_WHEEL", help="check only an upgrade to WHEEL"
    )
    arguments = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("the audit needs its own network namespace; start it with audit/run.sh")
    if arguments.upgrade_from and "AUDIT_WHEEL" not in os.environ:
        parser.error("--upgrade-from needs WHEEL, because it reinstalls the package")
    directory = Path(tempfile.mkdtemp(prefix="tuplelog-audit-"))
    print(f"seed {arguments.seed}; files in {directory}, which a failure keeps", flush=True)
    has_passed = run_audit(directory, arguments)
    if has_passed and not arguments.keep:
        shutil.rmtree(directory)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
