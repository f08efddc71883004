"""Runs the script of each known issue, as a test that is expected to fail."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

# The scripts start in this order, so the longest are first.
SCRIPTS = [
    "second_crash_on_slow_link",
    "setup_call_hides_slow_start",
    "slow_link_delays_recovery",
    "step_exceeds_free_space",
    "open_simulator_seeds",
    "throttled_worker_never_moves",
    "server_partition_keeps_stalled_worker",
    "slow_copy_repeats_data",
    "cancelled_put_leaves_chunks",
    "batch_exceeds_free_space",
    "blocked_stream_disables_progress_timeout",
    "system_exit_joins_blocked_thread",
    "forked_pool_keeps_restart_file_open",
    "rebooted_majority_blocks",
    "mismatch_in_several_groups_not_resumable",
    "killed_child_voids_replay",
    "three_checkpoints_hide_crash_loop",
    "output_goes_to_other_user",
    "retried_suspension_splits_group",
    "fortran_reopen_leaks_handle",
]
REQUIRED_COMMANDS = ["ip", "mount", "nft", "tc", "timeout", "tuplelog", "unshare"]
CONCURRENT_SCRIPT_COUNT = 14
TOTAL_TIMEOUT_SECONDS = 330
# The exit or the kill of `unshare` ends every process of the PID namespace, and unmounts /dev/shm.
# bash stays as process 1, which reaps the killed nodes.
NAMESPACE_COMMAND = [
    *["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child", "bash", "-ec"],
    'ip link set lo up; mount -t tmpfs tmpfs /dev/shm; "$@"; exit $?',
    "init",
]
# The exit status 1 alone could also be that of an ImportError or of a refused `unshare`.
BUG_PREFIXES = ("FAIL: ", "BUG: ")

Result = subprocess.CompletedProcess[str]


def run_script(name: str, deadline: float) -> Result:
    timeout = max(deadline - time.monotonic(), 0.1)
    script = Path(__file__).with_name(f"{name}.py")
    command = ["timeout", "--signal=KILL", f"{timeout:.1f}", *NAMESPACE_COMMAND]
    command += [sys.executable, "-B", str(script), str(shutil.which("tuplelog"))]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        output_path = Path(directory) / "output"
        with output_path.open("w") as output:
            status = subprocess.call(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, "TMPDIR": directory},
            )
        return Result(command, status, output_path.read_text(errors="replace"))


@pytest.fixture(scope="module")
def results(request: pytest.FixtureRequest) -> Iterator[dict[str, Future[Result]]]:
    """Starts the scripts of the selected tests."""
    if os.geteuid() != 0:
        pytest.skip("the scripts need root")
    if missing_commands := [name for name in REQUIRED_COMMANDS if not shutil.which(name)]:
        pytest.skip(f"the scripts need the commands {missing_commands}")
    selected_tests = {item.name for item in request.session.items}
    names = [name for name in SCRIPTS if f"test_issue_is_fixed[{name}]" in selected_tests]
    deadline = time.monotonic() + TOTAL_TIMEOUT_SECONDS
    with ThreadPoolExecutor(CONCURRENT_SCRIPT_COUNT) as executor:
        yield {name: executor.submit(run_script, name, deadline) for name in names}


@pytest.mark.xfail(strict=False, reason="a known issue")
@pytest.mark.timeout(TOTAL_TIMEOUT_SECONDS + 20)
@pytest.mark.parametrize("name", SCRIPTS)
def test_issue_is_fixed(name: str, results: dict[str, Future[Result]]) -> None:
    result = results[name].result()
    lines = result.stdout.splitlines()
    if result.returncode != 0 and not any(line.startswith(BUG_PREFIXES) for line in lines):
        pytest.skip(f"{name} failed in its setup or timed out ({result.returncode}): {lines[-1:]}")
    assert result.returncode == 0, result.stdout
