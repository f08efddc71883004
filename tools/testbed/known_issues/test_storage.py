"""Seeds of the simulator that fail."""

import subprocess


def test_open_simulator_seeds_pass(is_control: bool) -> None:
    """A variation repeats its run only at one commit, so this runs many."""
    # An `alltoall` exceeds the quotas.
    counts = {1000000000: 8, 2000000000: 1} if is_control else {1500014646: 60}
    for seed, count in counts.items():
        command = ["tuplelog-simulator", f"--seed={seed}", "--variation=0", f"--count={count}"]
        assert subprocess.run(command).returncode == 0
