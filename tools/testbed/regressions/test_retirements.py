"""Only the program's own failure retires a member, and its log stays readable."""

import pytest

from testbed.regressions.scripts import IN_SCRATCH, create_arguments, run_script, write_file
from testbed.space import Space, create_command
from testbed.waiting import wait_until

ELASTIC_OPTIONS = ("-n", "2", "--min-count", "1", "--on-failure", "retire", "--max-failures", "1")

FAILING_PROGRAM = """
import tuplelog
with tuplelog.open() as process:
    if process.rank == 0:
        process.take(("task", bytes))
        raise FloatingPointError(process.take(("task", str)))
"""


def test_retired_member_keeps_its_taken_tuples_until_an_operator_frees_its_log(
    space: Space,
) -> None:
    cluster, reference = space.cluster, ("--space", space.name, "worker-0")
    with space.open() as process:
        process.put_many([("task", bytes(1 << 20)), ("task", "viscosity-4")])

    space.submit_job(*ELASTIC_OPTIONS, *create_command(FAILING_PROGRAM))
    space.wait_for_job()
    # It waits until every shard has applied what the control shard has published.
    cluster.run_checked("space", "upgrade", space.name, "copy")

    assert "viscosity-4" in cluster.run_checked("process", "history", *reference, "--contents")
    cluster.run_checked("process", "finish", *reference)
    assert cluster.run("process", "history", *reference).returncode != 0
    wait_until(lambda: cluster.get_status()["serving"] and not cluster.get_status()["chunk_count"])


def count_retired_members(space: Space) -> int:
    return int(space.cluster.query_json("job", "list")[0]["retired_count"])


def test_members_outlast_an_outage_of_their_scratch_directory(space: Space) -> None:
    script = """
        tuplelog tuple put started "$TUPLELOG_RANK"
        wait_for_file outage
        crash_once "$TUPLELOG_RANK"
    """
    scratch = space.cluster.working_directory / "scratch"
    options = f"{' '.join(ELASTIC_OPTIONS)} {IN_SCRATCH}"
    space.submit_job(*create_arguments(space, options, script))
    space.wait_for_tuples(("started", int), 2)

    scratch.rename(scratch.with_name("away"))
    scratch.touch()
    write_file(space, "outage", "")

    def has_failed_repeatedly() -> bool:
        causes = [str(event["cause"]) for event in space.get_events()]
        failure_count = sum("cannot create a directory" in cause for cause in causes)
        return failure_count >= 4 or space.get_job_state() != "running"

    wait_until(has_failed_repeatedly)
    scratch.unlink()
    space.wait_for_job()
    assert count_retired_members(space) == 0


@pytest.mark.parametrize(
    "options",
    [
        "--scratch-dir /dev/null/scratch --state-dir RESTART",
        "--scratch-dir scratch --state-dir /RESTART",
    ],
)
def test_misspelled_path_of_exec_fails_the_job_and_retires_nobody(
    space: Space, options: str
) -> None:
    space = Space(space.cluster, "misspelled")
    run_script(
        space, f"{' '.join(ELASTIC_OPTIONS)} -- tuplelog exec {options}", "", expected_status=1
    )
    assert count_retired_members(space) == 0
