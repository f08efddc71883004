"""Runs a scenario of deploy/slurm.sh on a real Slurm, in private namespaces (requires root)."""

import os
import shutil
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "deploy/tests"))

import slurm_cluster as slurm
import slurm_scenarios as scenarios

__all__ = ["run_main", "scenarios", "slurm", "wait_for_end", "wait_until"]


def wait_until(predicate: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(result)


def wait_for_end(job_id: str, timeout: float) -> dict[str, str]:
    """Returns the record of the Slurm job at its end, or after `timeout` seconds."""
    wait_until(lambda: slurm.get_job(job_id).get("JobState") in slurm.END_STATES, timeout)
    return slurm.get_job(job_id)


def run_main(run_scenario: Callable[[bool], tuple[bool, str]]) -> None:
    """`run_scenario(is_control)` returns (has_bug, message). Exits with 1, 0 or 2."""
    if "TUPLELOG_TEST_IN_NAMESPACE" not in os.environ:
        os.environ["TUPLELOG_TEST_IN_NAMESPACE"] = "1"
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", "--uts"]
        script = 'timeout 800 "$@"; status=$?; exit $((status > 2 ? 2 : status))'
        os.execvp("unshare", [*unshare, "bash", "-c", script, "init", sys.executable, *sys.argv])
    binary_directory = Path(sys.argv[1]).absolute().parent
    os.environ["PATH"] = f"{binary_directory}:{os.environ['PATH']}:/usr/sbin:/sbin"
    os.environ["TUPLELOG_SERVER_OPTIONS"] = "--threads 2"
    directory = tempfile.mkdtemp(prefix="slurm-")
    os.chdir(directory)
    try:
        has_bug, message = run_scenario(sys.argv[2:] == ["control"])
        status = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        status, message = 2, repr(error)
    if "TUPLELOG_TEST_VERBOSE" in os.environ:
        print(
            *[line for line in slurm.read_output().splitlines() if " INFO " not in line], sep="\n"
        )
    print(["OK: ", "BUG: ", "SETUP FAILED: "][status] + message, flush=True)
    shutil.rmtree(directory, ignore_errors=True)
    os._exit(status)
