"""Runs the demonstration, which compares both of its runs with the reference."""

import subprocess
from pathlib import Path

import pytest


@pytest.mark.timeout(600)
def test_assimilation_equals_the_reference_after_a_rack_loss_and_a_retirement():
    result = subprocess.run(
        [Path(__file__).with_name("demo.sh")],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )

    assert result.returncode == 0, result.stdout
    assert result.stdout.count("It equals the reference") == 2
    assert "resumed job 1" in result.stdout
    assert "cycle 12: 3 members" in result.stdout
