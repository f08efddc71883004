"""Evaluates alerts.yml with promtool."""

import shutil
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_alert_rules() -> None:
    command = ["promtool", "test", "rules", "alert_cases.yml"]
    subprocess.run(command, cwd=Path(__file__).parent, check=True)
