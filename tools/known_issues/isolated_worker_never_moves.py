"""A worker that reaches no server moves after the lease, although its agent is not cut off.

Promise (P6): a call that waits for no tuple returns within 60 s.

The fault harness cuts off the workers of one machine for 72 s. One of them, which has a further
handle, stays there until the fault ends. The cause is not known. The script has no control.
"""

import subprocess
from pathlib import Path

from local_cluster import run_main


def run_scenario(binary: str, _is_control: bool) -> tuple[bool, str]:
    command = [str(Path(binary).with_name("tuplelog-faults")), "run", "--seconds", "10"]
    command += ["--seed", "1", "--only", "cut-workers-but-not-agent"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if "BoundedDelay" in result.stderr:
        return True, "a call took over 60 s"
    result.check_returncode()
    return False, "every call returned within 60 s"


run_main(run_scenario)
