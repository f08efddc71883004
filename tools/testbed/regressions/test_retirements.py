"""Only the program's own failure retires a member, and its log stays readable."""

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
