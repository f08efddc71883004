"""`job branch` and `space upgrade` complete only a copy of a state that the space has had."""

import json
import signal
import subprocess

import pytest

from testbed.space import Space, create_command
from testbed.waiting import wait_until

TUPLE_COUNT = 60_000
MODEL = """
import time, tuplelog
with tuplelog.open() as process:
    print("started", flush=True)
    while not process.is_suspend_requested():
        time.sleep(0.1)
    process.suspend(b"state")
"""
ANALYSIS = """
import tuplelog
with tuplelog.open() as process:
    for index in range(20):
        process.take(("task", index, "new"))
        process.put(("task", index, "done"))
"""


@pytest.mark.parametrize("command", ["job branch", "space upgrade"])
def test_copy_notices_a_job_that_was_deleted_meanwhile(space, command):
    cluster, source = space.cluster, Space(space.cluster, "ocean")
    cluster.run_checked("space", "create", "ocean", "--key", "task=")
    with source.open("loader") as process:
        for start in range(0, TUPLE_COUNT, 4000):
            process.put_many([("task", index, "new") for index in range(start, start + 4000)])
    if command == "job branch":
        source.submit_job(*create_command(MODEL))
        source.wait_for_output("started", 1)
        source.control_job("suspend")
    job_path = cluster.working_directory / "analysis.toml"
    job_command = json.dumps(create_command(ANALYSIS)[1:])
    job_path.write_text(f'space = "ocean"\n[[group]]\nname = "analysis"\ncommand = {job_command}\n')

    arguments = ["tuplelog", *command.split(), "ocean", "copy"]
    copy = subprocess.Popen(
        arguments, env=cluster.get_environment(), stderr=subprocess.PIPE, text=True
    )
    wait_until(lambda: cluster.get_status()["tuple_count"] > TUPLE_COUNT, interval_seconds=0.01)
    copy.send_signal(signal.SIGSTOP)
    cluster.run_checked("run", str(job_path))
    job_id = max(row["id"] for row in cluster.query_json("job", "list") if row["space"] == "ocean")
    cluster.run_checked("job", "delete", str(job_id))
    copy.send_signal(signal.SIGCONT)

    _, errors = copy.communicate()
    if copy.returncode == 0:
        # The signal has come after the last listing.
        assert len(Space(cluster, "copy").read_all(("task", int, str))) == TUPLE_COUNT
    else:
        assert "have changed during the copy" in errors
