"""A credential has exactly its documented rights, and no client trusts a world-writable file."""

import shutil

from testbed.space import Space, create_command
from testbed.waiting import wait_until


def issue_credential(space: Space, space_name: str) -> list[str]:
    """Returns the global options that select a credential for only `space_name`."""
    cluster, directory = space.cluster, space.cluster.working_directory / f"for-{space_name}"
    options = ["--dir", str(cluster.directory), "--output-dir", str(directory)]
    cluster.run_checked("credentials", "issue", *options, "--space", space_name)
    return ["--cluster", str(directory / "client.toml")]


def test_status_names_no_other_space_to_a_space_credential(space: Space) -> None:
    """The row of a recovery target needs peer checkpoints, and so two agents."""
    program = """
    import time, tuplelog
    with tuplelog.open() as process:
        for step in range(int(process.restored_checkpoint or 0), 100_000):
            process.put(("step", step))
            time.sleep(0.1)
            if process.is_checkpoint_due():
                process.checkpoint(b"%d" % (step + 1))
    """
    cluster, options = space.cluster, issue_credential(space, "guest")
    cluster.start("--agents", "2")
    cluster.run_checked("tuple", "put", "--space", space.name, "parameters")
    owner_options = issue_credential(space, space.name)
    space.submit_job(*create_command(program))
    wait_until(lambda: "Recovery targets" in cluster.run(*owner_options, "status").stdout, 120)
    for format_options in ([], ["--json"]):
        result = cluster.run(*options, *format_options, "status")
        assert result.stdout, result.stderr
        assert space.name not in result.stdout + result.stderr


def test_run_refuses_a_cluster_file_that_any_user_can_write(space: Space) -> None:
    cluster = space.cluster
    cluster.working_directory.chmod(0o755)
    (directory := cluster.working_directory / "copy").mkdir()
    for name in ("client.toml", "client.pem", "authority.pem"):
        shutil.copy(cluster.directory / name, directory)
    (directory / "rendezvous").symlink_to(cluster.directory / "rendezvous")
    path = directory / "client.toml"
    for mode, is_accepted in ((0o600, True), (0o666, False)):
        path.chmod(mode)
        result = cluster.run("--cluster", str(path), "run", "--stream-count", "0", "--", "true")
        assert (result.returncode == 0) == is_accepted, result.stderr


def test_space_credential_cancels_a_job_after_a_job_delete(space: Space) -> None:
    """The deleted job has put a chunked tuple, which remains."""
    cluster, options = space.cluster, issue_credential(space, space.name)
    program = """
    import tuplelog
    with tuplelog.open() as process:
        process.put(("input", bytes(100_000)))
    """
    cluster.run_checked("run", "--space", space.name, "--name", "loader", *create_command(program))
    space.control_job("delete")
    program = """
    import tuplelog
    with tuplelog.open() as process:
        open("started", "w").close()
        process.take(("never",))
    """
    space.submit_job(*create_command(program))
    wait_until((cluster.working_directory / "started").exists, 120)
    result = cluster.run(*options, "job", "cancel", space.name)
    assert result.returncode == 0, result.stderr
