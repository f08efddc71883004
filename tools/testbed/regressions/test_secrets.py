"""A restricted credential reads no secret of a submitter, whatever its name."""

import pytest

from testbed.space import create_command

PROGRAM = """
    import tuplelog
    with tuplelog.open() as process:
        process.put(("opened",))
        process.take(("stop",))
"""


@pytest.mark.parametrize("is_read_only", [False, True])
def test_restricted_credential_reads_only_plain_named_variables(space, monkeypatch, is_read_only):
    cluster = space.cluster
    with monkeypatch.context() as patch:
        patch.setenv("UNUSUAL_NAME", "inherited-secret")
        patch.setenv("PGPASSWORD", "recognized-secret")
        options = ["--env", "STEP_COUNT=plain-value", "--env", "HF_TOKEN=named-secret"]
        space.submit_job(*options, *create_command(PROGRAM))
    space.wait_for_tuples(("opened",), 1)
    directory = cluster.directory.with_name("restricted")
    restriction = ["--read-only"] if is_read_only else ["--space", space.name]
    options = ["--dir", str(cluster.directory), "--output-dir", str(directory), *restriction]
    cluster.run_checked("credentials", "issue", *options)

    def list_values(client_file):
        replay = ["process", "replay", "--space", space.name, "worker-0", "--", "env"]
        output = cluster.run("--cluster", str(client_file), *replay).stdout
        values = ["plain-value", "inherited-secret", "named-secret", "recognized-secret"]
        return [value for value in values if value in output]

    assert list_values(directory / "client.toml") == ["plain-value"]
    assert list_values(cluster.client_file) == ["plain-value", "inherited-secret", "named-secret"]
