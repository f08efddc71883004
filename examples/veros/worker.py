"""Runs one member of the ensemble. Its checkpoint is the restart file of Veros.

Usage: tuplelog run -n MEMBER_COUNT -- python worker.py OUTPUT_DIRECTORY CYCLE_COUNT
"""

import sys
from pathlib import Path

from model import Member

import tuplelog

output_directory, cycle_count = Path(sys.argv[1]), int(sys.argv[2])
output_directory.mkdir(exist_ok=True)

with tuplelog.open() as process:
    assert process.rank is not None, "start this program with `tuplelog run`"
    member = Member(process.rank)
    if process.restore_file(process.restart_path):
        member.read_restart(process.restart_path)
        print(f"restored cycle {member.cycle}")
    while member.cycle < cycle_count:
        member.assimilate_forecasts(process.allgather(member.compute_forecast()))
        snapshot_path = output_directory / member.snapshot_name
        member.write_snapshot(process.create_staging_path(snapshot_path))
        process.publish(snapshot_path)
        if process.is_checkpoint_due():
            member.write_restart(process.restart_path)
            process.checkpoint_file(process.restart_path)
