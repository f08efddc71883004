"""Every variation of a simulator seed must pass.

A variation repeats its run only at one commit, so this runs enough of them that one usually fails.
It needs `tuplelog-simulator` beside the `tuplelog` binary. `control` runs seeds that pass.
"""

import os
import subprocess
from pathlib import Path

from local_cluster import SetupError, run_main

VARIATION_COUNTS = {
    1500014646: 60,  # An `alltoall` exceeds the room that is left under the quotas, and stalls.
    2500001206: 4,  # The job has less than 90% of its speed beside a disk that takes 1.1 s.
}
CONTROL_VARIATION_COUNTS = {1000000000: 8, 2000000000: 1}


def run_variations(binary: str, is_control: bool) -> tuple[bool, str]:
    simulator = Path(binary).resolve().with_name("tuplelog-simulator")
    failures: list[str] = []
    for seed, count in (CONTROL_VARIATION_COUNTS if is_control else VARIATION_COUNTS).items():
        result = subprocess.run(
            [str(simulator), f"--seed={seed}", "--variation=0", f"--count={count}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env={**os.environ, "RAYON_NUM_THREADS": "4"},
        )
        if f"{count} seeds, " not in result.stdout:
            raise SetupError(f"the simulator exited with {result.returncode}: {result.stdout}")
        failures += [line for line in result.stdout.splitlines() if line.startswith(f"seed {seed}")]
    return bool(failures), "\n".join([f"{len(failures)} variations failed", *failures])


run_main(run_variations)
