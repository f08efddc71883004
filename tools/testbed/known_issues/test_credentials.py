"""What a credential for one space lacks."""

import tuplelog
from testbed.cluster import Cluster
from testbed.processes import pause_processes
from testbed.regressions.test_credentials import issue_credential
from testbed.space import Space, create_command, fork_client
from testbed.waiting import poll_until, wait_until


def test_new_connection_of_a_space_credential_needs_no_control_shard(
    cluster: Cluster, is_control: bool
) -> None:
    """The process is open, and has yet to call the other server. The control is unrestricted."""
    cluster.start("--servers", "2", "--tuple-shards", "4", "--lease", "10m")
    [name] = cluster.get_status()["shards"][0]["servers"]
    [server] = [node for node in cluster.get_nodes("server") if node.name == name]
    space, directory = Space(cluster, "guest"), cluster.working_directory

    def is_on_other_server(tag: str) -> bool:
        cluster.run_checked("tuple", "put", "--space", space.name, tag, "0")
        shards = [shard for shard in cluster.get_status()["shards"] if shard["servers"] != [name]]
        return any(shard["statistics"]["tuple_count"] for shard in shards)

    tag = next(filter(is_on_other_server, (f"tag-{index}" for index in range(100))))
    path = cluster.client_file if is_control else issue_credential(space, space.name)[1]

    def put_during_pause() -> None:
        process = tuplelog.open(cluster=path, space=space.name, name="main")
        (directory / "opened").touch()
        wait_until((directory / "paused").exists)
        process.put((tag, 0))
        (directory / "done").touch()

    with fork_client(put_during_pause):
        wait_until((directory / "opened").exists)
        with pause_processes([server.pid]):
            (directory / "paused").touch()
            assert poll_until((directory / "done").exists, 15)


def test_status_shows_a_space_credential_its_blocked_calls(space: Space, is_control: bool) -> None:
    """The control is unrestricted."""
    program = """
    import tuplelog
    tuplelog.open().take(("missing-forcing",))
    """
    space.submit_job(*create_command(program))
    options = [] if is_control else issue_credential(space, space.name)
    wait_until(lambda: "missing-forcing" in space.cluster.run("status").stdout, 120, 0.5)
    assert poll_until(lambda: "missing-forcing" in space.cluster.run(*options, "status").stdout, 3)
