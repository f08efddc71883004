"""Runs the whole ensemble in one process, without tuplelog.

Usage: plain.py OUTPUT_DIRECTORY CYCLE_COUNT MEMBER_COUNT
"""

import sys
from pathlib import Path

from model import Member

output_directory, cycle_count = Path(sys.argv[1]), int(sys.argv[2])
output_directory.mkdir(exist_ok=True)

members = [Member(index) for index in range(int(sys.argv[3]))]
for _ in range(cycle_count):
    forecasts = [member.compute_forecast() for member in members]
    for member in members:
        member.assimilate_forecasts(forecasts)
        member.write_snapshot(output_directory / member.snapshot_name)
